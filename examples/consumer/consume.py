#!/usr/bin/env python3
"""Copies the feed into SQLite, exactly once, with only Python's own library. It may be killed, and run again.

Each page's reports and its cursor are saved in one transaction. To adapt it, change the table and `save`.
"""

import argparse
import base64
import http.client
import json
import random
import sqlite3
import ssl
import sys
import time
from pathlib import Path
from typing import Any

TABLES = """
CREATE TABLE IF NOT EXISTS reports (
    session TEXT, seq INTEGER, name TEXT, received_ms INTEGER, made_ms INTEGER, payload BLOB,
    PRIMARY KEY (session, seq)
);
CREATE TABLE IF NOT EXISTS cursors (cursor TEXT PRIMARY KEY);
CREATE TABLE IF NOT EXISTS roots (first_cursor TEXT PRIMARY KEY);
CREATE TABLE IF NOT EXISTS start (only_row INTEGER PRIMARY KEY, since_ms INTEGER NOT NULL);
"""
FLAGS = ("perhaps_incomplete", "follows_loss_ms", "unconfirmed_after_ms")
LOOK_FOR_SITES_EVERY_S = 10


class Group:
    """Asks one server until it fails, and then the next."""

    def __init__(self, addresses: list[str], credentials: Path) -> None:
        tls = ssl.create_default_context(cafile=credentials / "root.pem")
        tls.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
        self.tls, self.addresses = tls, addresses
        self.connection: http.client.HTTPConnection | None = None

    def get(self, path: str) -> Any:
        while True:
            try:
                response = self.send(path)
                body = response.read()
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                self.turn_to_next(str(error))
                continue
            if response.status == http.HTTPStatus.OK:
                return json.loads(body)
            if response.status < http.HTTPStatus.INTERNAL_SERVER_ERROR:
                # Such as reports that expired unread. To go on would leave a gap, so a person must decide.
                sys.exit(f"the group refused {path}: {body.decode()}")
            time.sleep(float(response.getheader("Retry-After", "0")) * random.uniform(1, 2))
            self.turn_to_next(body.decode())

    def send(self, path: str) -> http.client.HTTPResponse:
        if self.connection is None:
            plain = http.client.HTTPConnection(self.addresses[0], timeout=10)
            plain.connect()
            # Only servers have this name, so no other credential of the group can pose as one.
            plain.sock = self.tls.wrap_socket(plain.sock, server_hostname="server.wrenfield")
            plain.auto_open = 0
            self.connection = plain
        self.connection.request("GET", f"/v1/{path}")
        return self.connection.getresponse()

    def turn_to_next(self, why: str) -> None:
        print(f"{self.addresses[0]}: {why}", file=sys.stderr)
        if self.connection:
            self.connection.close()
        self.connection, self.addresses = None, self.addresses[1:] + self.addresses[:1]
        time.sleep(0.2)


def add_new_roots(group: Group, database: sqlite3.Connection) -> None:
    # With no date, a cursor means "the oldest that is kept by then", and hides any that expire meanwhile.
    [(since_ms,)] = database.execute("SELECT since_ms FROM start")
    with database:
        for cursor in group.get(f"feed?since_ms={since_ms}")["cursors"]:
            if database.execute("INSERT OR IGNORE INTO roots VALUES (?)", [cursor]).rowcount:
                database.execute("INSERT INTO cursors VALUES (?)", [cursor])


def save(database: sqlite3.Connection, report: Any) -> None:
    fields = [report.get(it) for it in ("session", "seq", "name", "received_ms", "made_ms")]
    database.execute(
        "INSERT INTO reports VALUES (?, ?, ?, ?, ?, ?)", [*fields, base64.b64decode(report["payload"])]
    )


def copy_a_page(group: Group, database: sqlite3.Connection, cursor: str) -> bool:
    """Returns whether that shard had nothing more."""
    page = group.get(f"feed/{cursor}")
    for flag in FLAGS:
        if page.get(flag):
            print(f"warning: a page has {flag}={page[flag]}; see docs/data.md", file=sys.stderr)
    with database:
        if not database.execute("DELETE FROM cursors WHERE cursor = ?", [cursor]).rowcount:
            return False  # Another consumer has saved this page meanwhile.
        for report in page["reports"]:
            save(database, report)
        # A shard that has split gives its two children in its own place.
        for onward in page.get("children") or [page["next"]]:
            database.execute("INSERT INTO cursors VALUES (?)", [onward])
    return page["end_ms"] is not None and page["read_until_ms"] >= page["end_ms"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database", type=Path, help="made if need be")
    parser.add_argument("--api", required=True, metavar="HOST:PORT,...", help="servers in several sites")
    parser.add_argument("--credentials", type=Path, required=True, help="a reader's folder")
    parser.add_argument("--follow", action="store_true", help="go on after catching up")
    parser.add_argument(
        "--since-ms",
        type=int,
        default=1,
        help="where a new database begins, in ms since 1970. It is needed once any report has expired",
    )
    options = parser.parse_args()
    group, database = Group(options.api.split(","), options.credentials), sqlite3.connect(options.database)
    database.executescript(TABLES)
    with database:
        database.execute("INSERT OR IGNORE INTO start VALUES (0, ?)", [options.since_ms])
    look_at = 0.0
    while True:
        if time.monotonic() >= look_at:
            add_new_roots(group, database)
            look_at = time.monotonic() + LOOK_FOR_SITES_EVERY_S
        cursors = database.execute("SELECT cursor FROM cursors").fetchall()
        have_caught_up = [copy_a_page(group, database, *it) for it in cursors]
        if all(have_caught_up):
            if not options.follow:
                return
            time.sleep(0.2)


if __name__ == "__main__":
    main()
