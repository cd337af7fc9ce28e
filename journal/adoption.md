# What a Cassandra operator expects

**Spark.** Its handshake failed because connector 3.5.1 offers only `TLS_RSA_WITH_AES_128_CBC_SHA` and the 256-bit variant, and nodes had only P-256
keys. Making the one certificate RSA would expose the key that signs for nodes to padding oracles. Instead a second certificate, valid only for key
encipherment, is selected in the ClientHello callback when a client port sees no better suite.

**Copying rows.** A DataFrame write has one timestamp for each row. sstableloader would need Cassandra's streaming protocol. The script reads
`WRITETIME` and `TTL` of each cell and element, and passes values on in serialized form, since Python's types cannot hold an empty `int` or a
timestamp beyond the year 9999. A list is written whole, because repeated appends would duplicate elements.

**S3 credentials.** aws-c-auth caches for minutes, which would have ended the documented renewal through the profile files, so the chain is created
again when their modification time changes. It takes an empty `AWS_CONFIG_FILE` for a path, which failed an existing test. Version 1.0.0 takes
`AWS_ENDPOINT_URL_STS` for a host and always uses port 443, so that test needs root.

**A fourth rack.** A refusal would break scripts that add a rack on purpose, and a log line alone comes after the moves have begun. The node warns and waits before it registers.
