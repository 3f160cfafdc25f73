"""Vans change hands again and again, while servers are killed, paused and restarted, shards split, and history moves to
the archive. Each time is the very millisecond of some report, or the next. A buyer must get just the reports from then
on, `erase --until` must take just those before, and `revoke` just its list's vans, though each command is first killed
part of the way. Meanwhile a spreadsheet grows, and the silent are listed. A command may fail, but one that succeeds must be
exact. All is checked again after a restore."""

import base64
import json
import random
import subprocess as sp
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, QueryBuilder

from erasure_rig import files_with, secrets, send
from group import need, verdict, wait_for
from restore_rig import Fleet
from tails_rig import await_tails, with_quick_tails

History = dict[str, list[bytes]]
dice = random.Random(seed := int(sys.argv[1]))
g = with_quick_tails(Fleet([1] * 5)).found().with_archive("1day")
vans = [f"van-{n}" for n in range(10)]
sessions = {it: g.enroll(it, dice.choice(["s1", "s2"])) for it in vans}
sent: History = {it: [] for it in vans}
dates: dict[str, list[int]] = {it: [] for it in vans}
erased = dict.fromkeys(vans, 0)
revoked: set[str] = set()
bought: list[str] = []
buyers: list[tuple[list[str], Path, dict[str, int]]] = []


def insist(*args: object) -> str:
    """The output of the first run that succeeds."""
    runs: list[sp.CompletedProcess[str]] = []

    def succeeds() -> bool:
        runs.append(done := g.run(*args, timeout=200))
        if done.returncode:
            print("$", *args, "->", done.returncode, done.stderr[-400:], flush=True)
        return not done.returncode

    wait_for(f"{args} to succeed", succeeds, 300)
    return runs[-1].stdout


def expect(what: str, got: object, wanted: object) -> None:
    if got != wanted:
        sizes = [{k: len(v) for k, v in it.items()} if isinstance(it, dict) else it for it in (got, wanted)]
        verdict(True, f"with seed {seed}, {what} gives {sizes[0]}, and not {sizes[1]}")


@contextmanager
def faults() -> Iterator[None]:
    """One or two servers at a time are killed or paused. The waits are the faults' lengths."""
    over, own = threading.Event(), random.Random(dice.random())

    def strike() -> None:
        while not over.wait(own.uniform(0.5, 2)):
            victims = own.sample(range(1, 6), own.choice([1, 2]))
            if own.random() < 0.5:
                with g.paused(*victims):
                    over.wait(own.uniform(0.5, 3))
            else:
                g.kill(*victims)
                over.wait(own.uniform(0.5, 3))
                g.start(*victims)

    (thread := threading.Thread(target=strike, daemon=True)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def drive() -> list[str]:
    """Returns the vans that have reported. The others stay parked."""
    for van in (moving := dice.sample(sorted(set(vans) - revoked), 6)):
        sent[van] += send(g, van, secrets(dice.choice([1, 3, 150]), 60), via=dice.randint(1, 5))
        new = json.loads(insist("query", van, "--from", len(dates[van]), "--format", "json"))
        dates[van] += [it["received_ms"] for it in new]
        expect(f"a query of {van}", len(dates[van]), len(sent[van]))
    return moving


def list_of(some: list[str]) -> Path:
    """One van is in it twice, by its name and by its id."""
    path = Path(g.root, f"list-{dice.getrandbits(32)}.csv")
    path.write_text("\n".join(["name", *some, sessions[some[0]]]))
    return path


def interrupt(has_begun: Callable[[dict], bool], van: str, *args: object) -> None:
    """Kills the command as soon as it is seen to have changed that van, and then repeats it."""
    with sp.Popen(g.command(*args, "--yes"), stdout=sp.DEVNULL, stderr=sp.DEVNULL) as first:
        while first.poll() is None:
            if has_begun(json.loads(insist("vehicle", van, "--json"))["summary"]):
                first.kill()
    insist(*args, "--yes")


def hand_over(some: list[str], when: int) -> None:
    firsts = {it: sum(date < when for date in dates[it]) for it in some}
    (sold := Path(g.root, f"sold-{len(buyers)}.csv")).write_text("\n".join(["name", *some]))
    folder = Path(g.root, name := f"buyer-{len(buyers)}")
    insist("credential", "issue", "reader", name, "--vehicles", sold, "--since", when, "--out", folder)
    buyers.append((["--credentials", str(folder)], sold, firsts))
    # Only some of the seller's reports go, or nothing would be left for the credential to withhold.
    some = [some[0], *dice.sample(vans, 2)]
    erased.update({it: max(erased[it], sum(date < when for date in dates[it])) for it in some})
    has_begun = lambda summary: summary["erased"] >= erased[some[0]]
    interrupt(has_begun, some[0], "erase", "--vehicles", list_of(some), "--until", when)


def by_van(rows: list[tuple[str, int, bytes]]) -> History:
    history: History = {}
    for van, _, payload in sorted(rows):
        history.setdefault(van, []).append(payload)
    return history


def check(flags: list[str], listed: Path, firsts: dict[str, int]) -> None:
    """Every way of reading gives each van's reports from its first on, less those that are erased."""
    left = {van: sent[van][max(first, erased[van]) :] for van, first in sorted(firsts.items())}
    wanted = {van: reports for van, reports in left.items() if reports}
    for van, reports in left.items():
        answer = json.loads(insist("query", van, "--format", "json", *flags))
        expect(f"query {flags}", {van: [base64.b64decode(it["payload"]) for it in answer]}, {van: reports})
    fed = map(json.loads, insist("feed", "--skip-lost", *flags).splitlines())
    rows = [(it["name"], it["seq"], base64.b64decode(it["payload"])) for it in fed]
    expect(f"feed {flags}", by_van(rows), wanted)
    for options in [], ["--vehicles", listed]:
        insist("export", file := f"{g.root}/out.parquet", "--skip-lost", *options, *flags)
        rows = [(it["name"], it["seq"], it["payload"]) for it in pq.read_table(file).to_pylist()]
        expect(f"export {options} {flags}", by_van(rows), wanted)
    fleet = list(map(json.loads, insist("vehicles", "--latest", "--json", *flags).splitlines()))
    latest = {it["name"]: [base64.b64decode(it["latest"]["payload"])] for it in fleet if "latest" in it}
    expect(f"--latest {flags}", latest, {van: reports[-1:] for van, reports in wanted.items()})
    expect("the list of the revoked", {it["name"] for it in fleet if it["revoked"]}, revoked & set(firsts))


def check_the_silent() -> None:
    """The span is that of the middle van. A van may go either way if it reaches that while the command runs."""
    heard = {it: dates[it][-1] / 1000 for it in vans if dates[it] and it not in revoked}
    span = int((began := time.time()) - sorted(heard.values())[len(heard) // 2]) + 1
    lines = insist("vehicles", "--silent", f"{span}s", "--json").splitlines()
    listed = {json.loads(it)["name"] for it in lines}
    surely = {van for van, at in heard.items() if began - at > span + 2}
    perhaps = {van for van, at in heard.items() if time.time() - at > span - 1}
    expect("--silent", listed, surely | (listed & perhaps))


def enroll_more() -> None:
    """A run that fails may have enrolled its rows all the same. No name may get credentials twice, or not at all."""
    bought.extend(f"bought-{len(bought) + n}" for n in range(3))
    (sheet := Path(g.root, "fleet.csv")).write_text("\n".join(["name", *vans, *bought]))
    out = lambda: f"{g.root}/keys-{time.monotonic_ns()}.jsonl"
    enrols = lambda: not g.run("enroll", "--csv", sheet, "--out", out(), "--skip-existing").returncode
    wait_for("the spreadsheet to be enrolled", enrols, 300)
    insist("register")
    keys = [json.loads(it) for file in Path(g.root).glob("keys-*") for it in file.read_text().splitlines()]
    fleet = [
        it for it in map(json.loads, insist("vehicles", "--json").splitlines()) if it["name"] not in vans
    ]
    pairs = lambda rows: sorted((it["name"], it["session"]) for it in rows)
    expect("--skip-existing", sorted(it["name"] for it in keys), sorted(bought))
    expect("the list of new vans", pairs(fleet), pairs(keys))


def check_every_reader() -> None:
    check_the_silent()
    check([], list_of(vans), dict.fromkeys(vans, 0))
    for buyer in buyers:
        check(*buyer)


def check_the_table() -> None:
    url = insist("table", g.lake, "--once", "--group", g.id).strip()
    rows = QueryBuilder().register("t", DeltaTable(url)).execute("select session, seq, payload from t")
    names = {int(session, 16): van for van, session in sessions.items()}
    got = by_van([(names[it["session"]], it["seq"], it["payload"]) for it in pa.table(rows).to_pylist()])
    expect("the table", got, {it: sent[it][erased[it] :] for it in vans if sent[it][erased[it] :]})


for step in ["split", 0], ["compact"], ["archive", "set", g.lake, "--after", "1s"]:
    drive()
    g.must(*step)
    drive()
    with faults():
        when = dice.choice([date for it in vans for date in dates[it][-160:]]) + dice.choice([0, 1])
        hand_over(dice.sample(vans, 4), when)
        enroll_more()
        check_every_reader()
    g.await_health()
with faults():
    revoked.update(gone := dice.sample(vans, 3))
    interrupt(lambda summary: summary["revoked"], gone[0], "revoke", "--vehicles", list_of(gone))
g.await_health()
g.await_archived()
check_the_table()
g.must("archive", "set", g.lake, "--after", "1day")
moving = drive()
await_tails(g)
need(files_with(sent[moving[0]][-1:], f"{g.lake}/group-{g.id}/tails"), "a tail with a report to erase")
hand_over(moving[:4], dates[moving[0]][-1] + 1)

places = [g.lake, *map(g.data, g.servers)]
taken = [it for van in vans for it in sent[van][: erased[van]]]
keeper = sp.Popen(g.command("table", g.lake, "--every", "1s"), stdout=sp.DEVNULL)
try:
    before_all = min(it[0] for it in dates.values() if it)
    insist("erase", "--vehicles", list_of(vans), "--until", before_all, "--now")
finally:
    keeper.kill()
expect("a search for erased bytes", sorted(files_with(taken, *places)), [])
await_tails(g)
g.must_restore(disks=[])
for flags, *_ in buyers:
    Path(flags[1], "group.id").write_text(Path(g.dir, "admin/group.id").read_text())
check_every_reader()
verdict(False, f"{len(taken)} reports were erased, and {len(buyers)} buyers got only their own")
