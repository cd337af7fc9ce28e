<?xml version="1.0" encoding="UTF-8"?>
<!-- The Apache Cassandra release that tools/support/cassandra_server.py runs. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>tabletdb</groupId>
  <artifactId>cassandra-server</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <dependencies>
    <dependency>
      <groupId>org.apache.cassandra</groupId>
      <artifactId>cassandra-all</artifactId>
      <version>5.0.9</version>
    </dependency>
    <!-- Cassandra's tarball ships this provider, which computes the digests of quorum reads. -->
    <dependency>
      <groupId>software.amazon.cryptools</groupId>
      <artifactId>AmazonCorrettoCryptoProvider</artifactId>
      <version>2.2.0</version>
      <classifier>linux-x86_64</classifier>
    </dependency>
  </dependencies>
</project>
