"""The part of the fixture that needs format version 4: conditional writes and counters."""

from cassandra.cluster import Session

from tools.format_fixture.rows import Row

KEY_COUNT = 8


class TransactionWriter:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._round_count = 0
        for table, value_type in (("versions", "int"), ("counters", "counter")):
            session.execute(
                f"CREATE TABLE {table} (k int, c int, v {value_type}, PRIMARY KEY (k, c))"
                " WITH tablets = {'initial_count': 2}"
            )

    def write_round(self) -> None:
        for key in range(KEY_COUNT):
            previous = self._round_count or "null"
            update = f"UPDATE versions SET v = {self._round_count + 1} WHERE k = {key} AND c = 0"
            if not self._session.execute(f"{update} IF v = {previous}").was_applied:
                raise RuntimeError(f"the conditional write of key {key} was not applied")
            self._session.execute(f"UPDATE counters SET v = v + {key} WHERE k = {key} AND c = 0")
        self._round_count += 1

    def get_rows(self) -> dict[str, list[Row]]:
        return {
            "versions": [{"k": key, "c": 0, "v": self._round_count} for key in range(KEY_COUNT)],
            "counters": [{"k": key, "c": 0, "v": key * self._round_count} for key in range(KEY_COUNT)],
        }
