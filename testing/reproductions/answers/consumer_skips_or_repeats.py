"""The consumer in `examples/` must copy each report once, or stop and say why.

`twice`: two consumers share a database, as when a supervisor replaces one that was only paused.
`wider`: its reader is given another vehicle, whose shard comes first in the feed's list.
`expiry`: between two runs a site is added, and its shard saves reports that then expire."""

import atexit
import json
import sqlite3
import subprocess as sp
import sys
from pathlib import Path

from group import Group, is_refused, need, verdict, wait_for

CONSUMER = Path(__file__).parents[3] / "examples/consumer/consume.py"
group = Group([2, 2, 1]).found()
database = f"{group.root}/reports.db"


def command(reader: str = f"{group.dir}/reader") -> list[str]:
    api = ",".join(group.addresses(it)[2] for it in (1, 3, 5))
    return [sys.executable, str(CONSUMER), database, "--api", api, "--credentials", reader]


def consume(*line: str) -> sp.CompletedProcess[str]:
    return sp.run(line or command(), capture_output=True, text=True, timeout=120)


def sql(statement: str, *values: str) -> list[tuple[str, int]]:
    with sqlite3.connect(database, timeout=60) as connection:
        return connection.execute(statement, values).fetchall()


def report(name: str, site: str, count: int) -> None:
    group.must("enroll", name, "--home", site)
    need(group.send(name, range(count), via=1), "no ack")


def judge(done: sp.CompletedProcess[str], **counts: int) -> None:
    copied = dict(sql("SELECT name, count(*) FROM reports GROUP BY name"))
    verdict(done.returncode or copied != counts, f"it exited {done.returncode} with {copied} {done.stderr!r}")


def twice() -> None:
    need(consume().returncode == 0, "the first run failed")
    both = [sp.Popen([*command(), "--follow"]) for _ in range(2)]
    for it in both:
        atexit.register(it.kill)
    counts = {f"van{n}": 50 for n in range(6)}
    for n, (name, count) in enumerate(counts.items()):
        report(name, f"s{n % 3 + 1}", count)
    for it in both:
        it.kill()
        it.wait()
    judge(consume(), **counts)


def wider() -> None:
    listed, reader = Path(group.root, "list.csv"), f"{group.root}/acme"
    report("early", "s1", 2)
    report("late", "s3", 3)
    listed.write_text("name\nlate\n")
    group.must("credential", "issue", "reader", "acme", "--vehicles", listed, "--out", reader)
    need(consume(*command(reader)).returncode == 0, "the first run failed")
    [(stopped_at,)] = sql("SELECT cursor FROM cursors")
    listed.write_text("name\nlate\nearly\n")
    group.must("credential", "issue", "reader", "acme", "--vehicles", listed, "--out", reader, "--replace")
    need(is_refused(done := consume(*command(reader)), "MoreVehicles"), "the cursor was not refused")
    refusal = json.loads(done.stderr[done.stderr.index("{") :])["refusal"]
    sql("UPDATE cursors SET cursor = ? WHERE cursor = ?", refusal["MoreVehicles"]["resume"], stopped_at)
    judge(consume(*command(reader)), early=2, late=3)


def expiry() -> None:
    need(consume().returncode == 0, "the first run failed")
    group.must("add", "--site", "s4", "--location", "4,0", "--listen", ",".join(group.addresses(6)))
    group.tune(6)
    group.start(6)
    group.must("add", "--resume", 6)
    report("van", "s4", 10)
    group.must("retain", "5s", "--yes")
    wait_for("expiry", lambda: not ((done := group.run("query", "van")).returncode or done.stdout))
    group.must("retain", "forever")
    need(group.send("van", range(10, 13), via=1), "no ack")
    if not is_refused(consume(), "expired"):
        verdict(True, f"it exited 0 with {sql('SELECT name, seq FROM reports')}")
    # The way forward is a new database, from a time that is still kept.
    first_kept = json.loads(group.must("feed").splitlines()[0])["received_ms"]
    Path(database).unlink()
    judge(consume(*command(), "--since-ms", str(first_kept)), van=3)


{"twice": twice, "wider": wider, "expiry": expiry}[sys.argv[1]]()
