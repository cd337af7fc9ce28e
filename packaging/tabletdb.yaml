# The settings of one node. docs/reference/cli.md lists all of them.
host: 10.0.0.1
rack: rack1
etcd: [https://10.0.0.1:2379, https://10.0.0.2:2379, https://10.0.0.3:2379]
data_directory: /var/lib/tabletdb
secrets: /etc/tabletdb/node-secrets
# The node has one shard for each CPU.
shard_memory: 1GiB
