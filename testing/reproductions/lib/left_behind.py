"""Reads the Parquet files of the reports that a restore has left behind."""

import re
from subprocess import CompletedProcess

import pyarrow.parquet as parquet


def rows_named_by(done: CompletedProcess[str], moved_to: str | None = None) -> list[dict[str, object]]:
    """Those of the file that a command says it has written. Empty if it names none. The group's folder may have moved."""
    named = re.search(r" to (\S+)/(left-behind/\d+\.parquet)", done.stdout + done.stderr)
    return parquet.read_table(f"{moved_to or named[1]}/{named[2]}").to_pylist() if named else []


def payloads_named_by(done: CompletedProcess[str], moved_to: str | None = None) -> list[object]:
    """As bytes, in the file's order."""
    return [it["payload"] for it in rows_named_by(done, moved_to)]


def reports_named_by(done: CompletedProcess[str], moved_to: str | None = None) -> list[tuple[str, str]]:
    """The vehicle and the text of each row, sorted."""
    rows = rows_named_by(done, moved_to)
    return sorted(
        (str(it["name"]), it["payload"].decode()) for it in rows if isinstance(it["payload"], bytes)
    )
