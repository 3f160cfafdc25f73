"""What `check` does to a running group and its table. Usage: story.py WRENFIELD STORE"""

import base64
import itertools
import json
import random
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import duckdb
import polars
from deltalake import DeltaTable
from pyarrow import fs

from readers import EVERYTHING, READERS, connect, with_duckdb

WRENFIELD, STORE = sys.argv[1:]
KEEP_S = 5
GUIDE = Path(__file__).parents[2] / "docs/table.md"
files = connect(STORE)
# Set while a purge may take an object from under a query.
purging = threading.Event()


def run(*arguments, input=None):
    command = [WRENFIELD, *map(str, arguments)]
    done = subprocess.run(command, input=input, text=True, capture_output=True, timeout=300)
    assert done.returncode == 0, done.stderr
    return done.stdout


def wait_until(what, is_so):
    deadline = time.monotonic() + 180
    while not (found := is_so()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.3)
    return found


def send(vehicle, numbers):
    run("send", vehicle, input="".join(f"{vehicle} says {number}\n" for number in numbers))


def vehicles():
    return with_duckdb(f"{table}/vehicles", *EVERYTHING)


def session_of(vehicle):
    rows = vehicles().filter(name=vehicle)
    return rows["session"].item() if rows.height else None


def has(vehicle, numbers, read=with_duckdb):
    session = wait_until(f"{vehicle} has a name", lambda: session_of(vehicle))
    found = read(table, "session", session, session).sort("seq").select("seq", "payload").rows()
    return found == [(number, f"{vehicle} says {number}".encode()) for number in numbers]


def paths_in():
    return {"/".join(uri.split("/")[-2:]) for uri in DeltaTable(table).file_uris()}


def stored():
    found = files.get_file_info(fs.FileSelector(group, recursive=True))
    return {it.path.removeprefix(f"{group}/") for it in found if it.is_file}


def objects():
    return {it for it in stored() if re.fullmatch(r"shard-.*\.parquet", it)}


@contextmanager
def beside(work):
    """Runs `work` on another thread until the block ends, and fails if it did."""
    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        running = pool.submit(work, stop)
        try:
            yield
        finally:
            stop.set()
            running.result()


@contextmanager
def without_new_objects():
    """For steps that only read. The fleet adds objects all the time, and each read takes longer for
    those that came during the last. On a slow store that grows exponentially."""
    run("archive", "set", STORE, "--after", "1h", "--unprotected")
    yield
    run("archive", "set", STORE, "--after", "1s", "--unprotected")


def kill_keepers(stop, keep=f"{KEEP_S}s"):
    """Most die in their first round, which has the most to do. Two are often alive at once.

    Some steps need one to finish a round. So that a slow machine can manage that, others that live longer
    and longer join them after many kills.
    """
    command = [WRENFIELD, "table", STORE, "--every", "50ms", "--keep", keep]
    kills = 0

    def kill(count, mean_s, stop):
        for keeper in [subprocess.Popen(command, stdout=log, stderr=log) for _ in range(count)]:
            stop.wait(random.expovariate(1 / mean_s))
            keeper.kill()
            assert keeper.wait() == -9, "a keeper stopped by itself"
        return count

    def kill_later(stop):
        mean_s = 0.1
        while not stop.wait(0.01):
            if kills > 150:
                mean_s = min(mean_s * 1.05, 3)
                kill(1, mean_s, stop)

    with open("keeper.log", "a") as log, beside(kill_later):
        while not stop.is_set():
            kills += kill(1 + kills % 2, 0.1, stop)
    print(f"killed {kills} keepers")


def read_all_the_time(stop):
    reads = 0
    for read in itertools.cycle(READERS):
        began, was_purging = time.monotonic(), purging.is_set()
        try:
            reports, fleet = read(table, *EVERYTHING), read(f"{table}/vehicles", *EVERYTHING)
        except Exception:
            if was_purging or purging.is_set() or time.monotonic() - began > KEEP_S:
                continue
            raise
        assert reports.select("session", "seq").is_unique().all(), f"{read.__name__} saw a report twice"
        assert fleet["session"].is_unique().all(), f"{read.__name__} saw a vehicle twice"
        reads += 1
        if stop.wait(0.1):
            break
    assert reads >= len(READERS)
    print(f"{reads} reads saw nothing twice")


def it_has_what_the_feed_has():
    saved = set()
    for report in map(json.loads, run("feed").splitlines()):
        session = int.from_bytes(bytes.fromhex(report["session"]), signed=True)
        saved.add((session, report["seq"], report["received_ms"], base64.b64decode(report["payload"])))

    def rows(read):
        return set(read(table, *EVERYTHING).select("session", "seq", "received_ms", "payload").rows())

    wait_until("the table has caught up", lambda: saved <= rows(with_duckdb))
    assert all(saved <= rows(read) for read in READERS)
    print(f"each reader found all {len(saved)} of the feed's reports")


def it_says_when_a_late_report_was_made():
    run("enroll", "latecomer")
    with socket.socket(type=socket.SOCK_DGRAM) as nowhere:
        nowhere.bind(("127.0.0.1", 0))
        away = [
            WRENFIELD,
            "send",
            "latecomer",
            "--patience",
            "4",
            "--to",
            f"127.0.0.1:{nowhere.getsockname()[1]}",
        ]
        assert subprocess.run(away, input=b"latecomer says 0", capture_output=True).returncode
    send("latecomer", [])
    made_ms = json.loads(run("query", "latecomer", "--format", "json"))[0]["made_ms"]
    wait_until("the table has it", lambda: has("latecomer", [0]))
    for read in READERS:
        assert read(table, *EVERYTHING).filter(session=session_of("latecomer"))["made_ms"].item() == made_ms
        assert read(table, "made_ms", made_ms, made_ms).filter(session=session_of("latecomer")).height == 1
    print("each reader found when a late report was made")


def leave_an_overtaken_upload():
    """A second copy of the van's first reports, which the sweep will spare for an hour."""
    session = session_of("van")
    uris = DeltaTable(table).file_uris(file_pruning_predicate=f"session = {session}")
    original = uris[0].split(f"{group}/")[1]
    copy = re.sub(r"[0-9a-f]{16}\.parquet", f"{1:016x}.parquet", original)
    files.copy_file(f"{group}/{original}", f"{group}/{copy}")
    return int(re.match(r"shard-(\d+)", original)[1])


def filters_skip_files():
    """In a copy of the table, the files that a filter should skip are spoilt. To open one is to fail."""
    session, newest = session_of("van"), with_duckdb(table, *EVERYTHING)["received_ms"].max()
    for column, low, high in [("session", session, session), ("received_ms", newest - 1000, newest)]:
        with tempfile.TemporaryDirectory() as copy:
            paths = paths_in()
            for path in paths | {it for it in stored() if it.startswith("_delta_log/")}:
                Path(copy, path).parent.mkdir(exist_ok=True)
                Path(copy, path).write_bytes(files.open_input_file(f"{group}/{path}").read())
            expected, needed = with_duckdb(copy, column, low, high).sort("session", "seq"), 0
            for path in paths:
                values = polars.read_parquet(Path(copy, path))[column]
                if values.min() <= high and low <= values.max():
                    needed += 1
                else:
                    Path(copy, path).write_bytes(b"spoilt")
            for read in READERS:
                assert read(copy, column, low, high).sort("session", "seq").equals(expected)
            assert expected.height and needed < len(paths)
            print(f"for a filter on {column}, no reader opened more than {needed} of {len(paths)} files")


def in_the_guide(language):
    guide = GUIDE.read_text().replace("s3://lake/eu/group-5f0c3a9e71d2b846", table).replace("van-7", "van")
    return re.findall(f"```{language}\n(.*?)```", guide, re.DOTALL)


def guide_queries():
    return [duckdb.sql(query).fetchall() for query in in_the_guide("sql")]


def the_guide_is_right():
    everything, van, gaps, counts = guide_queries()
    assert gaps == [] and all(read(f"{table}/gaps", "from_ms", 0, 2**62).is_empty() for read in READERS)
    assert everything[0][0] > 1500 and len(van) == dict(counts)["van"] == 1500
    for program in in_the_guide("python"):
        exec(program, scope := {})
        assert scope["van"].height == 1500


def other_writers_are_refused():
    for write in [
        lambda it: it.vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False, full=True),
        lambda it: it.optimize.compact(),
        lambda it: it.delete("seq = 0"),
    ]:
        try:
            write(DeltaTable(table))
        except Exception as error:
            assert "wrenfieldArchive" in str(error), error
        else:
            sys.exit("deltalake changed the table")


def no_reader_gives_erased_reports():
    """Their objects are as they were, and have other vehicles' reports too."""
    session = session_of("leaver")
    bare = [polars.read_parquet(files.open_input_file(f"{group}/{it}").read()) for it in paths_in()]
    assert sum(it.filter(session=session).height for it in bare) == 300
    for read in READERS:
        assert has("leaver", [], read) and has("van", range(1500), read)
        assert session not in read(table, *EVERYTHING)["session"]
    assert "leaver" not in dict(guide_queries()[-1])
    print("before any purge, no reader gives an erased report")


def erase_and_purge():
    """This keeper would keep old versions for a day, so only the purge can make it let go."""
    assert has("leaver", range(300))
    run("erase", "leaver", "--yes")
    with beside(lambda stop: kill_keepers(stop, keep="1day")):
        row = ("leaver", True, 300)
        wait_until("it is marked", lambda: row in vehicles().select("name", "revoked", "erased_below").rows())
        wait_until("it is left out", lambda: has("leaver", []))
        with without_new_objects():
            no_reader_gives_erased_reports()
        purging.set()
        run("erase", "leaver", "--now", "--yes")
    purging.clear()


def no_object_has_erased_reports(session, before):
    for path in objects():
        with suppress(FileNotFoundError), files.open_input_file(f"{group}/{path}") as file:
            assert session not in polars.read_parquet(file.read())["session"], path
    assert f"_delta_log/{before:020}.json" not in stored()
    assert all(has("leaver", [], read) and has("van", range(1500), read) for read in READERS)
    print("an erased vehicle's reports are in no version, and in no object")


run("archive", "set", STORE, "--after", "1s", "--unprotected")
for vehicle, reports in [("van", 1000), ("leaver", 300)]:
    run("enroll", vehicle)
    send(vehicle, range(reports))
table = run("table", STORE, "--once").strip()
group = table.rsplit("/", 1)[1]

with beside(read_all_the_time):
    with beside(kill_keepers):
        wait_until("the table has the van's reports", lambda: has("van", range(1000)))
        run("split", leave_an_overtaken_upload())
        send("van", range(1000, 1500))
        run("revoke", "leaver")
        wait_until("it has those from after the split", lambda: has("van", range(1500)))
        it_has_what_the_feed_has()
        it_says_when_a_late_report_was_made()
        wait_until("its first version has gone", lambda: f"_delta_log/{0:020}.json" not in stored())

    leaver, before_the_erasure = session_of("leaver"), DeltaTable(table).version()
    erase_and_purge()
    with without_new_objects():
        no_object_has_erased_reports(leaver, before_the_erasure)
        run("table", STORE, "--once")
        filters_skip_files()
        the_guide_is_right()
        other_writers_are_refused()

    # With no keeper, the table falls behind and stays whole. The sweep deletes only what it does not have.
    before, held, rows = objects(), paths_in(), with_duckdb(table, *EVERYTHING).height
    unheld = wait_until("more is archived", lambda: objects() - before)
    run("retain", "1s", "--yes")
    wait_until("the sweep has deleted what the table lacks", lambda: not unheld & objects())
    assert held <= stored() and all(read(table, *EVERYTHING).height == rows for read in READERS)
    print("while no keeper ran, expiry took nothing from the table")

    with beside(kill_keepers):
        wait_until("expired objects have gone", lambda: not held & stored())
        assert all(has("van", [], read) for read in READERS)
        print("expired reports have left the table and the store")
