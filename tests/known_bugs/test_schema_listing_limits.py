"""An open bug of schema listings at a node that is behind etcd."""

from urllib.parse import urlsplit

import pytest

from tests.integration.cql_frames import connect_raw_client, encode_query
from tests.integration.test_commands import create_rows
from tests.known_bugs.promise import check_promise
from tools.faults.network import drop_packets


@pytest.mark.known_bug("truncate-hides-table", is_race=True)
def test_node_without_etcd_lists_a_truncated_table(start_cluster, connect):
    cluster = start_cluster(node_count=2, shard_count=1)
    create_rows(connect(cluster), replication_factor=2)
    first_node, second_node = cluster.get_nodes()
    etcd_host = urlsplit(cluster.get_etcd_members()[0]["url"]).hostname
    query = encode_query("SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'fleet'")
    with connect_raw_client(first_node) as first_client, connect_raw_client(second_node) as second_client:
        assert b"trucks" in second_client.exchange_frame(query)
        with drop_packets([second_node.host], [etcd_host], is_one_way=False):
            first_client.exchange_frame(encode_query("TRUNCATE fleet.trucks"))
            listing = second_client.exchange_frame(query)
    check_promise(b"trucks" in listing, "system_schema.tables omits the truncated table")
