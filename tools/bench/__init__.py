"""Measures tabletdb beside Apache Cassandra and beside another tabletdb binary. See docs/testing/bench.md."""
