"""Readers of every kind, each of which records what it asked and what it was told."""

import base64
import http.client
import json
import os
import random
import re
import ssl
import subprocess as sp
import threading
import time
import urllib.parse
from collections import deque
from functools import partial
from time import time as now

import deltalake
from pyarrow import parquet

from world import Record, World, number_of, spawn


class Refused(Exception):
    def __init__(self, status, refusal=None):
        self.status, self.refusal = status, refusal if isinstance(refusal, dict) else {str(refusal): None}


def marks(reports):
    """What to record of `made_ms` and `perhaps_incomplete`, given pairs of a vehicle and its report."""
    return {
        "made": made_dates(reports),
        "flags": sorted({(v, bool(it.get("perhaps_incomplete"))) for v, it in reports}),
    }


def as_in_the_api(report, received_ms):
    """A file's row has `received_ms` in the place of a `made_ms` that the API leaves out."""
    return {**report, "made_ms": None} if report.get("made_ms") == received_ms else report


def made_dates(reports):
    return [[v, it["seq"], it["made_ms"]] for v, it in reports if it.get("made_ms") is not None]


class Reader:
    """Each method makes one kind of request at a server drawn anew, records the answer, and gives a true value, or raises Refused."""

    def __init__(self, world, record, dice, role="reader"):
        self.world, self.record, self.dice, self.role, self.connections = world, record, dice, role, {}

    def call(self, path, stream=False, body=None, facts=None, **parameters):
        state, t0 = self.world.get(), now()
        is_drawn = state["crowded"] and self.dice.random() < 0.7
        key = state["dir"], self.dice.choice(state["crowded" if is_drawn else "hosts"])
        url = f"/v1/{path}?" + urllib.parse.urlencode({k: v for k, v in parameters.items() if v is not None})
        try:
            if key not in self.connections:
                tls = ssl.create_default_context(cafile=f"{key[0]}/{self.role}/root.pem")
                tls.check_hostname = False
                tls.load_cert_chain(f"{key[0]}/{self.role}/cert.pem", f"{key[0]}/{self.role}/key.pem")
                self.connections[key] = http.client.HTTPSConnection(
                    key[1], 27102, context=tls, timeout=self.dice.choice([1.5, 6])
                )
            headers = (
                {"Accept": "application/x-ndjson"}
                if stream
                else {}
                if body is None
                else {"Content-Type": "application/json"}
            )
            self.connections[key].request(
                "GET" if body is None else "POST",
                url.rstrip("?"),
                json.dumps(body) if body else None,
                headers,
            )
            response = self.connections[key].getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException):
            if key in self.connections:
                self.connections.pop(key).close()
            self.record("refused", t0=t0, status=0)
            raise Refused(0) from None
        self.host, self.headers = key[1], response.headers
        self.overhear(url, text)
        if response.status != 200:
            self.record(
                "refused",
                t0=t0,
                status=response.status,
                url=url,
                host=key[1],
                text=text.decode(),
                retry_after=response.getheader("Retry-After"),
                **facts or {},
            )
            raise Refused(response.status, json.loads(text).get("refusal") if text[:1] == b"{" else None)
        return [json.loads(line) for line in text.splitlines()] if stream else json.loads(text)

    def overhear(self, url, text):
        """Takes every answer, before it is parsed."""

    def command(self, path, body):
        if waiting_for := self.call(path, body=body)["waiting_for"]:
            raise Refused(f"waiting for {waiting_for}")

    @staticmethod
    def row(v, report):
        return [report["seq"], report["received_ms"], number_of(v, base64.b64decode(report["payload"]))]

    def query(self, van, stream=False, **ask):
        t0 = now()
        answer = self.call(
            f"sessions/{van['session']}/reports",
            stream,
            facts={"v": van["v"], "ask": ask, "stream": stream},
            **ask,
        )
        lines = (
            answer
            if stream
            else [{k: answer[k] for k in ("kept_from", "erased") if k in answer}] * ("kept_from" in answer)
            + answer["reports"]
        )
        rows = [line if "kept_from" in line else self.row(van["v"], line) for line in lines]
        flag = self.headers["Wrenfield-Perhaps-Incomplete"] if stream else answer.get("perhaps_incomplete")
        self.record(
            "query",
            t0=t0,
            v=van["v"],
            ask=ask,
            rows=rows,
            end=None if stream else answer["end"],
            host=self.host,
            flags=[[van["v"], bool(flag)]],
            made=made_dates((van["v"], line) for line in lines),
        )
        return answer

    def any_van(self):
        dice, state = self.dice, self.world.get()
        return dice.choice(state["vans"]) if dice.random() < 0.6 else state["vans"][state["target"]]

    def any_query(self):
        dice, state, van = self.dice, self.world.get(), self.any_van()
        count = self.summary(van) if dice.random() < 0.5 else 400
        first, since = dice.randint(0, count + 2), int(1000 * dice.uniform(state["began"] - 3, now() + 1))
        self.query(
            van,
            dice.random() < 0.3,
            **dice.choice(
                [
                    {"last": dice.choice([1, 5, 80])},
                    {"from": first, "until": first + dice.randint(1, 200)},
                    {"from": first, "limit": dice.randint(1, 60)},
                    {"limit": 20},
                    {} if dice.random() < 0.2 else {"last": 1},
                    {"since_ms": since, "until_ms": since + dice.choice([300, 3000, 20000])},
                    {"since_ms": since, "until_ms": since + 5000},
                    {"since_ms": int(1000 * now()) - dice.randint(0, 20000)},
                    {"until_ms": since, "from": first},
                ]
            ),
        )

    def summary(self, van):
        t0 = now()
        if self.dice.random() < 0.2:
            self.record("found", t0=t0, v=van["v"], answer=self.call(f"vehicles/{van['name']}"))
        answer = self.call(f"sessions/{van['session']}")
        flags = [[van["v"], bool(answer.get("perhaps_incomplete"))]] if answer else []
        self.record("summary", t0=t0, v=van["v"], answer=answer, host=self.host, flags=flags)
        return answer["reports"] if answer else 0

    def listing(self):
        t0, found = now(), []
        if self.dice.random() < 0.5:
            found = self.call("vehicles", True, latest="true")
        else:
            cursors = [None]
            while cursors:
                page = persist(partial(self.call, "vehicles", cursor=cursors[0], latest="true"), 8)
                found, cursors = found + page["vehicles"], cursors[1:] + page["next"]
                time.sleep(self.dice.choice([0, 0, 0, 0.3]))
        vans = self.world.vans()
        for van in found:
            van["v"] = vans.get(van["session"], {}).get("v")
        known = [(van["v"], van) for van in found if van["v"] is not None]
        made = made_dates((v, van["latest"]) for v, van in known if van.get("latest"))
        for van in found:
            van["latest"] = (
                self.row(van["v"], van["latest"]) if van.get("latest") and van["v"] is not None else None
            )
        self.record("list", t0=t0, vans=found, flags=marks(known)["flags"], made=made)
        return True

    def export(self, *flags, whole=False):
        state, t0, path = (
            self.world.get(),
            now(),
            f"{os.path.dirname(self.world.path)}/export-{threading.get_native_id()}.parquet",
        )
        since = (
            None
            if whole or self.dice.random() < 0.3
            else int(1000 * self.dice.uniform(state["began"], now()))
        )
        until = (
            None
            if whole or self.dice.random() < 0.4
            else (since or int(1000 * state["began"])) + self.dice.randint(1000, 40000)
        )
        flags += (("--since", str(since)) if since else ()) + (("--until", str(until)) if until else ())
        try:
            done = sp.run(
                [state["binary"], "--dir", state["dir"], "export", path, *flags],
                capture_output=True,
                text=True,
                timeout=60,
            )
        except sp.TimeoutExpired:
            raise Refused(0) from None
        if done.returncode:
            self.record("refused", t0=t0, status=0, text=done.stderr)
            raise Refused(done.stderr)
        t1, table, vans = now(), parquet.read_table(path), self.world.vans()
        os.remove(path)
        columns = [table[name].to_pylist() for name in ("session", "name", "seq", "payload")] + [
            table["received"].cast("int64").to_pylist()
        ]
        rows = [
            [vans[s]["v"], seq, date, number_of(vans[s]["v"], data), name == vans[s]["name"]]
            for s, name, seq, data, date in zip(*columns, strict=True)
        ]
        more = table.select(["seq", "perhaps_incomplete"]).append_column(
            "made_ms", table["made"].cast("int64")
        )
        reports = [
            (row[0], as_in_the_api(it, row[2])) for row, it in zip(rows, more.to_pylist(), strict=True)
        ]
        facts = {"since": since, "until": until, "skips": "--skip-lost" in flags, "is_final": whole}
        self.record("export", t0=t0, t1=t1, **facts, rows=rows, **marks(reports))
        return True

    def table(self, **facts):
        """Reads the store directly, so no outage hides it."""
        t0, folders, rows, vans = now(), self.world.stores(), [], self.world.vans()
        files = lambda table: [
            path for it in folders for path in deltalake.DeltaTable(it + table).file_uris()
        ]
        made = []
        try:
            for path in files(""):
                for it in parquet.read_table(path.removeprefix("file://"), partitioning=None).to_pylist():
                    v = vans[f"{it['session']:016x}"]["v"]
                    rows.append([v, it["seq"], it["received_ms"], number_of(v, it["payload"]), True])
                    made += made_dates([(v, as_in_the_api(it, it["received_ms"]))])
            listed = [
                van
                for path in files("/vehicles")
                for van in parquet.read_table(path.removeprefix("file://")).to_pylist()
            ]
        except Exception as error:  # its version may have been deleted meanwhile
            self.record("refused", t0=t0, status=0, text=f"table: {error!r}")
            raise Refused(repr(error)) from error
        if facts.get("if_has") and len({(row[0], row[1]) for row in rows} & facts["if_has"]) < len(
            facts["if_has"]
        ):
            raise Refused(f"the table lacks {sorted(facts['if_has'] - {(row[0], row[1]) for row in rows})}")
        facts.pop("if_has", None)
        self.record(
            "table",
            t0=t0,
            rows=rows,
            vans=[{**van, "v": vans.get(f"{van['session']:016x}", {}).get("v")} for van in listed],
            **facts,
            made=made,
        )
        return True


class Feed:
    """One reader of the whole feed. `fork` saves its cursors for another reader to go on from."""

    def __init__(self, reader, since=None, parent=None):
        self.reader, self.id, self.since, self.roots, self.cursors = reader, os.urandom(4).hex(), since, 0, []
        if parent:
            self.since, self.roots, self.cursors = parent.since, parent.roots, list(parent.cursors)
        reader.record("feed_begins", id=self.id, since=self.since, parent=parent and parent.id)

    def catch_up(self):
        reader, t0 = self.reader, now()
        roots = reader.call("feed", since_ms=self.since)["cursors"]
        reader.record("roots", t0=t0, count=len(roots))
        self.cursors, self.roots = self.cursors + roots[self.roots :], max(self.roots, len(roots))
        behind = deque(self.cursors)
        while behind:
            cursor, asked = behind.popleft(), now()
            try:
                page = reader.call(
                    f"feed/{cursor}",
                    facts={"id": self.id, "since": self.since},
                    page_bytes=reader.dice.choice([None, None, 3000, 30000]),
                )
            except Refused as refused:
                kind, details = next(iter(refused.refusal.items()))
                if refused.status == 410 and kind == "Lost":
                    following = [details["resume"]]
                elif refused.status == 410:
                    starts = max(map(int, re.findall(r"\d{13}", json.dumps(details))))
                    following = persist(
                        partial(reader.call, "feed", shard=cursor.split("-")[1], since_ms=starts), 30
                    )["cursors"]
                elif refused.status == 409 or now() - t0 > 20:
                    raise
                else:
                    behind.append(cursor)
                    time.sleep(0.1)
                    continue
                reader.record("feed_told", id=self.id, of=kind)
                behind += following
            else:
                vans, following = reader.world.vans(), page.get("children") or [page["next"]]
                rows = [
                    [
                        (v := vans[r["session"]]["v"]),
                        *reader.row(v, r),
                        r["name"] == vans[r["session"]]["name"],
                    ]
                    for r in page["reports"]
                ]
                reader.record(
                    "page",
                    t0=asked,
                    id=self.id,
                    cursor=cursor,
                    next=following,
                    rows=rows,
                    host=reader.host,
                    **marks([(vans[it["session"]]["v"], it) for it in page["reports"]]),
                )
                behind += (
                    following if page["end_ms"] is None or page["read_until_ms"] < page["end_ms"] else []
                )
            self.cursors = [other for other in self.cursors if other != cursor] + following
        reader.record("caught_up", t0=t0, id=self.id)
        return True


def persist(work, seconds):
    deadline = now() + seconds
    while True:
        try:
            return work()
        except Refused:
            if now() > deadline:
                raise
            time.sleep(0.3)


def repeat(work, rest, reader):
    while True:
        try:
            work(reader)
        except Refused:
            time.sleep(0.1)
        time.sleep(rest)


def follow(saved, reader):
    """Now and then it adds its cursors to `saved`."""
    feed = Feed(reader)
    while True:
        try:
            feed.catch_up()
            if reader.dice.random() < 0.15:
                saved.append(Feed(reader, parent=feed))
        except Refused as refused:
            feed = Feed(reader) if refused.status == 409 else feed
        time.sleep(0.4)


def readers(root, seed, kinds):
    world, record, saved = World(root), Record(f"{root}/record", "readers-" + kinds[0]), []

    def again(reader):
        """From cursors that were saved a while ago, or from a date."""
        if saved and reader.dice.random() < 0.6:
            feed = saved.pop(reader.dice.randrange(len(saved)))
            feed.reader = reader
        else:
            feed = Feed(
                reader,
                int(1000 * reader.dice.uniform(world.get()["began"], now()))
                if reader.dice.random() < 0.8
                else None,
            )
        persist(feed.catch_up, 3)

    jobs = {
        "query": (Reader.any_query, 0.05),
        "list": (Reader.listing, 0.5),
        "follow": (partial(follow, saved), 0),
        "again": (again, 3),
        "table": (Reader.table, 9),
        "export": (lambda reader: reader.export(*["--skip-lost"] * reader.dice.randint(0, 1)), 6),
    }
    for n, kind in enumerate(kinds):
        spawn(record, repeat, *jobs[kind], Reader(world, record, random.Random(f"{seed} {kind} {n}")))
    threading.Event().wait()
