"""The OpenAPI description that a node serves has exactly its commands, arguments and response fields."""

import json
import re

import jsonschema
import yaml

from tests.integration.admin_http import create_flushed_table, send_request
from tools.support.local_cluster import REPOSITORY, wait_until


def get_schema(body):
    return body["content"]["application/json"]["schema"]


def require_exact_properties(schema):
    if isinstance(schema, list):
        return [require_exact_properties(element) for element in schema]
    if not isinstance(schema, dict):
        return schema
    result = {key: require_exact_properties(value) for key, value in schema.items()}
    if "properties" in schema:
        result |= {"required": list(schema["properties"]), "additionalProperties": False}
    return result


class ValidatingClient:
    def __init__(self, node):
        self.node = node
        self.description = yaml.safe_load(send_request(node, "/openapi.yaml")[1])
        paths = self.description["paths"].items()
        self.operations = {path.removeprefix("/v1/"): item["post"] for path, item in paths if "post" in item}
        self.called_commands = set()

    def get_argument_schema(self, command):
        body = self.operations[command].get("requestBody")
        return get_schema(body) if body else {"properties": {}}

    def call_command(self, command, **arguments):
        schema = self.get_argument_schema(command)
        jsonschema.validate(arguments, schema | {"additionalProperties": False})
        if command not in self.called_commands:
            self.called_commands.add(command)
            for name in schema["properties"]:
                status, body = self.send_until_decided(command, arguments | {name: []})
                assert status == 400 and f"argument '{name}'" in body, (command, name, body)
        status, body = self.send_until_decided(command, arguments)
        assert status == 200, (command, body)
        response_schema = get_schema(self.operations[command]["responses"]["200"])
        jsonschema.validate(json.loads(body), require_exact_properties(response_schema))
        return json.loads(body)

    def send_until_decided(self, command, arguments):
        responses = []

        def is_decided():
            responses.append(send_request(self.node, f"/v1/{command}", arguments))
            return responses[-1][0] not in (409, 503)

        wait_until(is_decided, f"{command} has no conflict or temporary failure")
        return responses[-1]

    def wait_for_job(self, job, state="complete"):
        def has_state():
            lists = self.call_command("backup/status").values()
            return any(
                (entry["id"], entry["state"]) == (job["id"], state) for jobs in lists for entry in jobs
            )

        wait_until(has_state, f"job {job['id']} is {state}")
        return job

    def wait_for_tablet(self, tablet_range):
        """Returns the tablet once it exists and no move, split or merge is in progress."""
        found = []

        def is_idle():
            found[:] = [
                tablet
                for tablet in self.call_command("tablet/list", target="store.rows")["tablets"]
                if tablet["range"] == tablet_range
                and not (tablet["destination"] or tablet["is_splitting"] or tablet["is_merging"])
            ]
            return found

        wait_until(is_idle, f"tablet {tablet_range} is idle")
        return found[0]


def test_description_lists_every_command_and_argument(cluster):
    client = ValidatingClient(cluster.get_nodes()[0])
    error = json.loads(send_request(client.node, "/v1/unknown", {})[1])["error"]
    assert set(client.operations) == set(error.partition(": ")[2].split(", "))
    source = "".join(path.read_text() for path in (REPOSITORY / "src/admin").glob("*.cc"))
    getter = r'(?:\bget_(?:string|number|flag|node|id|optional_id)|arguments\.\w+)\((?:command, )?"(\w+)"'
    assert set(re.findall(getter, source)) <= {
        name for command in client.operations for name in client.get_argument_schema(command)["properties"]
    }
    for path in (path for path, item in client.description["paths"].items() if "get" in item):
        wait_until(lambda path=path: send_request(client.node, path)[0] == 200, f"GET {path} succeeds")


def call_backup_commands(client, directory):
    call, location = client.call_command, str(directory / "complete")
    backup = client.wait_for_job(call("backup/create", location=location))
    assert call("backup/list", location=location)["backups"]
    client.wait_for_job(call("backup/verify", location=location))
    client.wait_for_job(call("restore", location=location, target_keyspace="restored"))
    client.wait_for_job(call("backup/delete", location=location, id=backup["id"]))
    call("throttle", upload=1024)
    stalled = call("backup/create", location=str(directory / "stalled"))
    client.wait_for_job(call("backup/cancel", id=stalled["id"]), "cancelled")
    call("throttle", upload=0)
    call("backup/schedule/set", location=location, every=3600, keep=1)
    call("backup/schedule/show")
    call("backup/schedule/clear")
    call("backup/continuous/enable", location=str(directory / "continuous"))
    assert call("backup/continuous/status")["stream"]
    call("backup/continuous/disable")


def call_standby_commands(client, standby_client, directory):
    location = str(directory / "stream")
    client.call_command("backup/continuous/enable", location=location)

    def is_restorable():
        return client.call_command("backup/continuous/status")["stream"]["progress"]["earliest_restore_time"]

    wait_until(is_restorable, "the continuous backup has a base backup")
    standby_client.wait_for_job(standby_client.call_command("standby", location=location))
    assert standby_client.call_command("status")["cluster"]["role"] == "standby"
    wait_until(lambda: standby_client.call_command("promote")["state"] == "promoted", "the promotion")
    client.call_command("backup/continuous/disable")


def call_tablet_commands(client):
    call = client.call_command
    call("balancer/pause")
    key = {"target": "store.rows", "range": "4-0"}
    replica = client.wait_for_tablet("4-0")["replicas"][0]
    call("tablet/move", **key, **{"from": replica["node"]}, to=replica["node"], shard=1 - replica["shard"])
    wait_until(lambda: call("tablet/moves")["moves"], "the move is listed")
    client.wait_for_tablet("4-0")
    call("tablet/show", **key)
    call("tablet/repair", **key)
    call("tablet/split", **key)
    call("tablet/merge", target="store.rows", range="4-2")
    call("balancer/resume")


def test_every_response_matches_its_schema(start_cluster, connect, tmp_path):
    cluster = start_cluster(node_count=4)
    create_flushed_table(cluster, connect(cluster), 1000)
    client = ValidatingClient(cluster.get_nodes()[0])
    call = client.call_command
    for command in "top", "large-partitions", "slow-queries", "clients":
        call(command)
    call("node/plan")
    for command in "compaction/pause", "compaction/resume", "backup/pause", "backup/resume":
        call(command)
    call_tablet_commands(client)
    call_backup_commands(client, tmp_path)
    standby_client = ValidatingClient(start_cluster(node_count=1, shard_count=1).get_nodes()[0])
    call_standby_commands(client, standby_client, tmp_path)
    for command in "status", "overview", "space", "settlement", "flush", "compact/start", "compact/status":
        call(command)
    call("metadata/rebuild")
    call("upgrade/finalize")
    call("tablet/accept-data-loss")
    call("throttle", stream=1024)
    call("node/progress", id=call("node/decommission", name="node4")["id"])
    cluster.kill_nodes("node4")
    assert not call("overview")["nodes"][3]["is_up"]
    call("node/remove", name="node4")
    assert client.called_commands | standby_client.called_commands == set(client.operations)
