"""A blocking native protocol v4 client that keeps values as raw bytes.

A driver would reject invalid values before sending them, and would hide differences when it decodes rows.
"""

import io
import socket
import struct
from dataclasses import dataclass, field

from tools.differential.steps import KEYSPACE_PLACEHOLDER, UNSET, Request, Statement

HEADER = struct.Struct(">BBhBi")
ERROR, STARTUP, QUERY, PREPARE, EXECUTE, BATCH = 0, 1, 7, 9, 10, 13
VALUES_FLAG, PAGE_SIZE_FLAG, PAGING_STATE_FLAG, TIMESTAMP_FLAG, NAMES_FLAG = 0x01, 0x04, 0x08, 0x20, 0x40
GLOBAL_TABLE_FLAG, MORE_PAGES_FLAG, NO_METADATA_FLAG = 0x01, 0x02, 0x04
WARNING_FLAG = 0x08
CONSISTENCY_ONE = b"\x00\x01"
CONSISTENCY_SERIAL = b"\x00\x08"
SOCKET_TIMEOUT_SECONDS = 120
MAX_PAGE_COUNT = 2000
MAX_PREPARE_COUNT = 5

RESULT_KINDS = {1: "Void", 2: "Rows", 3: "SetKeyspace", 5: "SchemaChange"}
ERROR_CLASSES = {
    0x0000: "ServerError",
    0x000A: "ProtocolError",
    0x1000: "Unavailable",
    0x1001: "Overloaded",
    0x1100: "WriteTimeout",
    0x1200: "ReadTimeout",
    0x1300: "ReadFailure",
    0x1400: "FunctionFailure",
    0x1500: "WriteFailure",
    0x2000: "SyntaxError",
    0x2100: "Unauthorized",
    0x2200: "Invalid",
    0x2300: "ConfigError",
    0x2400: "AlreadyExists",
    0x2500: "Unprepared",
}
# Indexed by the type id of the protocol.
SCALAR_TYPE_NAMES = (
    *("custom", "ascii", "bigint", "blob", "boolean", "counter", "decimal", "double", "float", "int", ""),
    *("timestamp", "uuid", "text", "varint", "timeuuid", "inet", "date", "time", "smallint", "tinyint"),
    "duration",
)
COLLECTION_KINDS = {0x20: "list", 0x21: "map", 0x22: "set"}
UDT_ID, TUPLE_ID = 0x30, 0x31


@dataclass(frozen=True)
class ColumnType:
    kind: str
    parameters: tuple["ColumnType", ...] = ()
    # The class of a custom type, or the name and the field names of a UDT.
    names: tuple[str, ...] = ()

    def __repr__(self) -> str:
        details = ", ".join(map(str, self.names + self.parameters))
        return f"{self.kind}<{details}>" if details else self.kind


type Column = tuple[str, ColumnType]
type Row = list[bytes | None]


@dataclass(frozen=True)
class PreparedMetadata:
    variables: list[Column]
    partition_key_indexes: list[int]
    result_columns: list[Column]


@dataclass
class Outcome:
    # A value of RESULT_KINDS or ERROR_CLASSES.
    kind: str = ""
    message: str = ""
    prepared: list[PreparedMetadata] = field(default_factory=list)
    columns: list[Column] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    schema_change: list[str] = field(default_factory=list)
    page_count: int = 0

    def is_success(self) -> bool:
        return self.kind in RESULT_KINDS.values()


class RequestError(Exception):
    def __init__(self, kind: str, message: str) -> None:
        super().__init__(kind, message)
        self.kind = kind
        self.message = message


def encode_string(data: bytes) -> bytes:
    return struct.pack(">H", len(data)) + data


def encode_bytes(data: bytes | None) -> bytes:
    return struct.pack(">i", -1) if data is None else struct.pack(">i", len(data)) + data


def encode_values(statement: Statement) -> bytes:
    parts = [struct.pack(">H", len(statement.values))]
    for index, value in enumerate(statement.values):
        if statement.names:
            parts.append(encode_string(statement.names[index].encode()))
        if value == UNSET:
            parts.append(struct.pack(">i", -2))
        else:
            parts.append(encode_bytes(None if value is None else bytes.fromhex(value)))
    return b"".join(parts)


class BodyReader(io.BytesIO):
    def read_short(self) -> int:
        return int.from_bytes(self.read(2))

    def read_int(self) -> int:
        return int.from_bytes(self.read(4), signed=True)

    def read_string(self) -> str:
        return self.read(self.read_short()).decode(errors="backslashreplace")

    def read_bytes(self) -> bytes | None:
        size = self.read_int()
        return None if size < 0 else self.read(size)

    def read_type(self) -> ColumnType:
        type_id = self.read_short()
        if type_id == 0:
            class_name = self.read_string()
            # Cassandra reports this internal variant for min and max of a timeuuid.
            is_timeuuid = class_name.endswith(".LegacyTimeUUIDType")
            return ColumnType("timeuuid") if is_timeuuid else ColumnType("custom", names=(class_name,))
        if type_id in COLLECTION_KINDS:
            kind = COLLECTION_KINDS[type_id]
            return ColumnType(kind, tuple(self.read_type() for _ in range(2 if kind == "map" else 1)))
        if type_id == UDT_ID:
            name = f"{self.read_string()}.{self.read_string()}"
            fields = [(self.read_string(), self.read_type()) for _ in range(self.read_short())]
            return ColumnType("udt", tuple(pair[1] for pair in fields), (name, *(pair[0] for pair in fields)))
        if type_id == TUPLE_ID:
            return ColumnType("tuple", tuple(self.read_type() for _ in range(self.read_short())))
        return ColumnType(SCALAR_TYPE_NAMES[type_id])

    def read_columns(self, flags: int, column_count: int) -> list[Column]:
        columns: list[Column] = []
        for index in range(0 if flags & NO_METADATA_FLAG else column_count):
            if index == 0 or not flags & GLOBAL_TABLE_FLAG:
                self.read_string()
                self.read_string()
            columns.append((self.read_string(), self.read_type()))
        return columns


class Connection:
    def __init__(self, host: str, port: int) -> None:
        self._socket = socket.create_connection((host, port), SOCKET_TIMEOUT_SECONDS)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._reader = self._socket.makefile("rb")
        self._exchange_frame(STARTUP, b"\x00\x01" + encode_string(b"CQL_VERSION") + encode_string(b"3.0.0"))

    def close(self) -> None:
        self._reader.close()
        self._socket.close()

    def run_query(self, text: str) -> None:
        """Raises RequestError if the statement fails."""
        self._exchange_frame(QUERY, encode_bytes(text.encode()) + CONSISTENCY_ONE + b"\x00")

    def send_request(
        self, request: Request, keyspace: str, paging_state: bytes | None, outcome: Outcome
    ) -> bytes | None:
        """Adds one response to `outcome`, and returns its paging state. Raises RequestError."""
        for _ in range(MAX_PREPARE_COUNT):
            outcome.prepared = []
            queries = [self._encode_query(statement, keyspace, outcome) for statement in request.statements]
            try:
                if request.batch_type is not None:
                    body = self._exchange_frame(BATCH, encode_batch(request, queries))
                else:
                    opcode = EXECUTE if request.statements[0].is_prepared else QUERY
                    body = self._exchange_frame(opcode, queries[0] + encode_parameters(request, paging_state))
                return decode_result(body, outcome)
            except RequestError as error:
                if error.kind != "Unprepared":
                    raise
        raise RequestError("Unprepared", f"still unprepared after {MAX_PREPARE_COUNT} PREPARE messages")

    def _encode_query(self, statement: Statement, keyspace: str, outcome: Outcome) -> bytes:
        """Returns the encoded text, or the encoded id after preparing the statement."""
        text = encode_bytes(statement.text.replace(KEYSPACE_PLACEHOLDER, keyspace).encode())
        if not statement.is_prepared:
            return text
        body = self._exchange_frame(PREPARE, text)
        body.read_int()
        statement_id = body.read(body.read_short())
        flags, variable_count = body.read_int(), body.read_int()
        key_indexes = [body.read_short() for _ in range(body.read_int())]
        variables = body.read_columns(flags, variable_count)
        result_columns = body.read_columns(body.read_int(), body.read_int())
        outcome.prepared.append(PreparedMetadata(variables, key_indexes, result_columns))
        return encode_string(statement_id)

    def _exchange_frame(self, opcode: int, payload: bytes, may_retry: bool = True) -> BodyReader:
        self._socket.sendall(HEADER.pack(4, 0, 1, opcode, len(payload)) + payload)
        header = self._reader.read(HEADER.size)
        if len(header) < HEADER.size:
            raise ConnectionError(f"the server closed the connection after the request {payload[:2000]!r}")
        _, flags, _, response_opcode, size = HEADER.unpack(header)
        body = BodyReader(self._reader.read(size))
        for _ in range(body.read_short() if flags & WARNING_FLAG else 0):
            body.read_string()
        if response_opcode == ERROR:
            code = body.read_int()
            error = RequestError(ERROR_CLASSES.get(code, hex(code)), body.read_string())
            if may_retry and error.kind == "ReadTimeout":
                # The default retry policy of the stock drivers, which also answers a challenge.
                _, received_count, required_count, has_data = struct.unpack(">Hii?", body.read(11))
                if received_count >= required_count and not has_data:
                    return self._exchange_frame(opcode, payload, may_retry=False)
            raise error
        return body


def encode_parameters(request: Request, paging_state: bytes | None) -> bytes:
    statement = request.statements[0]
    flags, body = 0, b""
    if statement.values:
        flags |= VALUES_FLAG | (NAMES_FLAG if statement.names else 0)
        body += encode_values(statement)
    if request.page_size is not None:
        flags |= PAGE_SIZE_FLAG
        body += struct.pack(">i", request.page_size)
    if paging_state is not None:
        flags |= PAGING_STATE_FLAG
        body += encode_bytes(paging_state)
    if request.timestamp is not None:
        flags |= TIMESTAMP_FLAG
        body += struct.pack(">q", request.timestamp)
    return (CONSISTENCY_SERIAL if request.is_serial else CONSISTENCY_ONE) + bytes([flags]) + body


def encode_batch(request: Request, queries: list[bytes]) -> bytes:
    body = struct.pack(">BH", request.batch_type, len(queries))
    for statement, query in zip(request.statements, queries, strict=True):
        body += bytes([statement.is_prepared]) + query + encode_values(statement)
    if request.timestamp is None:
        return body + CONSISTENCY_ONE + b"\x00"
    return body + CONSISTENCY_ONE + struct.pack(">Bq", TIMESTAMP_FLAG, request.timestamp)


def decode_result(body: BodyReader, outcome: Outcome) -> bytes | None:
    outcome.kind = RESULT_KINDS[body.read_int()]
    while outcome.kind == "SchemaChange" and (name := body.read_string()):
        outcome.schema_change.append(name)
    if outcome.kind != "Rows":
        return None
    flags, column_count = body.read_int(), body.read_int()
    paging_state = body.read_bytes() if flags & MORE_PAGES_FLAG else None
    outcome.columns = body.read_columns(flags, column_count)
    outcome.rows += [[body.read_bytes() for _ in range(column_count)] for _ in range(body.read_int())]
    outcome.page_count += 1
    return paging_state


def execute_request(connections: list[Connection], request: Request, keyspace: str) -> Outcome:
    """Fetches all pages, each through the next connection."""
    outcome = Outcome()
    paging_state = None
    try:
        for page_index in range(MAX_PAGE_COUNT):
            connection = connections[(request.node_index + page_index) % len(connections)]
            previous_row_count = len(outcome.rows)
            paging_state = connection.send_request(request, keyspace, paging_state, outcome)
            row_count = len(outcome.rows) - previous_row_count
            if request.page_size is not None and row_count > request.page_size:
                return Outcome("OversizedPage", f"{row_count} rows for page size {request.page_size}")
            if paging_state is None:
                return outcome
    except RequestError as error:
        return Outcome(error.kind, error.message)
    return Outcome("EndlessPaging", f"no last page among {MAX_PAGE_COUNT}")
