"""`--also access`: readers that are limited by a date, that expire, or whose issuer is revoked; `erase --until`; and the audit log."""

import contextlib
import itertools
import json
import re
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from time import time as now
from typing import Any

import limited
from readers import Feed, Reader, Refused

# A query's `until` is far beyond any count, and so can mark that call in the audit log.
FIRST_MARK = 10**12
LIFE_S, TRIED_BEYOND_S = 8, 5
numbers = itertools.count()
endings = itertools.cycle(["its issuer is revoked", "expires", "expires, from an issuer"])


def jobs(stage: Any) -> list[tuple[Callable[[Random], None], float]]:
    """Each with the longest rest before it. They need a finalised group, and the judge needs its first history."""

    def when_it_can(work: Callable[[Any, Random], None], dice: Random) -> None:
        if stage.is_finalised and not stage.history and not stage.keys_are_left_alone:
            work(stage, dice)

    rests = (sell_a_van, 4), (erase_until, 8), (lend_a_credential, 4), (leave_a_mark, 0.2)
    return [(partial(when_it_can, work), rest) for work, rest in rests if "access" in stage.options.also]


def a_moment_in(stage: Any, dice: Random, van: dict) -> tuple[int, int]:
    """A report's number and date, where the one before it has an earlier date."""
    reports = Reader(stage.world, stage.record, dice).query(van, last=60)["reports"]
    steps = [b for a, b in itertools.pairwise(reports) if a["received_ms"] < b["received_ms"]]
    # An expiry or a step of the clocks would change which number that date means.
    if not steps or stage.has_retention is not False or "clocks" in stage.options.also:
        raise Refused("no such report")
    report = dice.choice(steps)
    return report["seq"], report["received_ms"]


def erase_until(stage: Any, dice: Random) -> None:
    van = dice.choice([van for van in stage.world.value["vans"] if van["v"] % 3])
    below, date = a_moment_in(stage, dice, van)
    stage.world.set(target=van["v"])
    t0 = now()
    stage.record("erasing", v=van["v"], below=below)
    if stage.run("erase", van["name"], "--until", date, "--yes").returncode == 0:
        stage.record("erased", t0=t0, v=van["v"], below=below)
        stage.record("erased_until", v=van["v"])


def issue(stage: Any, role: str, name: str, *flags: object) -> str:
    """Gives its folder."""
    folder = f"credentials/{name}.{role}"
    with stage.enrolling:
        if stage.run(
            "credential", "issue", role, name, "--out", f"{stage.g.dir}/{folder}", *flags
        ).returncode:
            raise Refused("not issued")
    return folder


def sell_a_van(stage: Any, dice: Random) -> None:
    van, name = dice.choice(stage.world.value["vans"]), f"buyer{next(numbers)}"
    first, date = a_moment_in(stage, dice, van)
    Path(names := f"{stage.root}/{name}.csv").write_text(f"name\n{van['name']}\n")
    folder = issue(stage, "reader", name, "--vehicles", names, "--since", date)

    def record(kind: str, **facts: Any) -> None:
        """What it is given has a kind of its own, since the usual rules would miss the earlier reports."""
        if kind == "refused":
            stage.record(kind, **facts)
        elif kind in ("query", "page", "list"):
            rows = [[it["v"], *it["latest"]] for it in facts.get("vans", []) if it["latest"]]
            rows += [
                [van["v"], *it] if kind == "query" else it
                for it in facts.get("rows", [])
                if isinstance(it, list)
            ]
            is_whole = facts.get("ask") == {}
            stage.record(
                "dated",
                t0=facts["t0"],
                v=van["v"],
                first=first,
                given=rows,
                is_whole=is_whole,
                end=facts.get("end"),
            )

    buyer = Reader(stage.world, record, dice, folder)
    asks = {}, {"last": 200}, {"until": first}, {"since_ms": date - 9000}, {"until_ms": date + 1}
    reads = [partial(buyer.query, van, is_stream, **ask) for ask in asks for is_stream in (False, True)]
    for read in (*reads, buyer.listing, Feed(buyer).catch_up, Feed(buyer, date - 9000).catch_up):
        with contextlib.suppress(Refused):
            read()


def status_of(reader: Reader, van: dict, **ask: int) -> int:
    try:
        reader.call(f"sessions/{van['session']}/reports", limit=1, **ask)
    except Refused as refused:
        return refused.status
    return 200


def lend_a_credential(stage: Any, dice: Random) -> None:
    """It is used before and after it ends, on connections that stay open and on new ones."""
    how, name = next(endings), f"guest{next(numbers)}"
    issuer = [] if how == "expires" else ["--issuer", f"{stage.g.dir}/{issue(stage, 'issuer', f'sso{name}')}"]
    ends = int(now()) + (LIFE_S if "expires" in how else 3600)
    folder = issue(stage, "reader", name, *issuer, "--expires", time.strftime("%FT%TZ", time.gmtime(ends)))
    guest = Reader(stage.world, lambda *_, **__: None, dice, folder)

    def call_until(limit: float) -> None:
        while (t0 := now()) < limit:
            if dice.random() < 0.1:
                guest.connections.clear()
            status = status_of(guest, stage.world.value["vans"][0])
            stage.record("guest", t0=t0, how=how, ends=ends, status=status, host=status and guest.host)
            time.sleep(0.1)

    if "revoked" in how:
        call_until(now() + 3)
        with stage.enrolling:
            if stage.run("credential", "revoke", f"sso{name}").returncode:
                return
        ends = now()
    call_until(ends + TRIED_BEYOND_S)


def leave_a_mark(stage: Any, dice: Random) -> None:
    """One call at a time, of which some are refused."""
    reader = Reader(stage.world, lambda *_, **__: None, dice, dice.choice(["reader", limited.FOLDER]))
    t0, mark = now(), FIRST_MARK + next(numbers)
    if status := status_of(reader, dice.choice(stage.world.value["vans"]), until=mark):
        caller = "analyst" if reader.role == "reader" else "acme"
        stage.record(
            "marked", t0=t0, mark=mark, host=reader.host, line=[f"{caller}.reader.wrenfield", status]
        )


def read_the_audit_logs(stage: Any) -> None:
    lines = []
    for path in Path(stage.root).glob("group*/servers/*/server.audit.jsonl*"):
        for text in path.read_text().splitlines():
            if (mark := re.search(r"until=(1\d{12})\b", text)) and text.count("{") == text.count("}") == 1:
                line = json.loads(text)
                lines.append([int(mark[1]), line["caller"], line.get("status")])
    stage.record("audit_logs", lines=lines)
