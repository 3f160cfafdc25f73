"""Servers that stop, pause, slow down or come back."""

import shutil
import signal
import statistics
import time
from pathlib import Path

import https
from group import noise
from kit import (
    WAIT_S,
    Probe,
    ask,
    connect,
    eventually,
    files_with,
    groups,
    heal,
    health,
    saved,
    says,
    session_of,
    shard,
    with_a_van,
)
from rig import Rig, behind_proxies, flip
from wire import Outcome


def reports_do_not_wait_for_the_control_group():
    """P34"""
    group = Rig([2, 2, 1]).found()
    for server, site in zip(range(6, 11), "aabbc", strict=True):
        flags = ["--region", "far", "--location", f"9,{server}"] * (server in (6, 8, 10))
        group.must("add", "--site", site, *flags, "--listen", ",".join(group.addresses(server)))
        group.tune(server)
        group.start(server)
    group.must("add", "--resume", 6)
    group.must("enroll", "van", "--home", "a")
    heal(group)
    assert sorted(group.status()["control"]["voters"]) == [1, 2, 3, 4, 5]
    group.power_off(1, 2, 3, 4, 5)
    for server in range(6, 11):
        group.kill(server)
        group.start(server)
        assert group.send("van", ["more"], via=server, patience=WAIT_S)
    group.kill(*range(6, 11))
    group.start(*range(6, 11))
    assert group.send("van", ["last"], via=6, patience=WAIT_S)
    session = Probe(group).credentials.session
    assert len(ask(group, f"sessions/{session:016x}/reports", 7)[1]["reports"]) == 6


def a_packet_that_is_sent_once_outlives_its_leader():
    """P35"""
    group, waits = with_a_van([1] * 5), {signal.SIGKILL: [], signal.SIGSTOP: []}
    for how in list(waits) * 5:
        heal(group)
        leader = shard(group)["leader"]
        probe = Probe(group, via=leader % 5 + 1).connect()
        assert probe.saves(b"before")
        group.servers[leader].send_signal(how)
        time.sleep(0.01)
        began, acks = time.monotonic(), probe.acks(probe.packet([b"once"]), seconds=10)
        waits[how].append(time.monotonic() - began if acks and acks[0].outcome == Outcome.SAVED else 99)
        group.kill(leader)
        group.start(leader)
    print({how.name: [round(it, 2) for it in times] for how, times in waits.items()})
    # Medians, since the machine may be busy.
    assert statistics.median(waits[signal.SIGKILL]) < 0.4 and statistics.median(waits[signal.SIGSTOP]) < 1.2


def a_stopping_server_hands_over_and_goes_on_answering():
    """P37"""
    group = with_a_van([1] * 5)
    leader = shard(group)["leader"]
    probe = Probe(group, via=leader).connect()
    began, last = time.monotonic(), 0
    group.servers[leader].terminate()
    eventually("it says so", lambda: health(group, leader) == "stopping")
    while group.servers[leader].poll() is None:
        for ack in probe.acks(probe.packet([b"more"]), seconds=0.1):
            probe.position = ack.position or probe.position
            last = time.monotonic() - began if ack.position else last
    print(f"its last ack came {last:.2f} s after the signal")
    assert last > 1.3 and group.servers[leader].returncode == 0
    assert shard(group)["leader"] not in (None, leader)


def slow_servers_are_named_and_few_are_ejected():
    """P39"""
    group = behind_proxies(Rig([1] * 6, shim=True)).found()
    group.must("enroll", "van", "--home", "s1")
    servers = lambda: {it["id"]: it for it in group.status().get("servers", [])}
    slow = shard(group)["leader"]
    time.sleep(15)  # for them to learn their usual round trips
    group.delay = lambda a, b: 0.12 * (slow in (a, b))
    eventually("it is named", lambda: says(group, f"Server {slow} ", "is slow: its network"))
    eventually("routes leave it", lambda: health(group, slow) == "slow_network")
    eventually("it leads nothing", lambda: servers().get(slow, {}).get("leads") == 0)
    group.delay = lambda a, b: 0
    eventually("it returns", lambda: health(group, slow) == "healthy")
    group.dial("hang", "/", 1)
    eventually("a hung disk is named", lambda: health(group, 1) == "slow_disk")
    group.delay = lambda a, b: 0.12 * (2 in (a, b) or 3 in (a, b))
    for _ in range(30):
        assert sum(str(health(group, it)).startswith("slow") for it in range(1, 7)) <= 2
        time.sleep(1)


def a_read_has_four_seconds_or_what_it_asks_for():
    """P80"""
    group = with_a_van([1] * 5)
    path = f"/v1/sessions/{session_of(group)}/reports"
    via = shard(group)["leader"] % 5 + 1
    for server in set(range(1, 6)) - {via}:
        group.servers[server].send_signal(signal.SIGSTOP)
    for headers, most in (({}, 5), ({"Wrenfield-Timeout-Ms": "300"}, 1.3)):
        began, (status, _) = time.monotonic(), https.call(group, via, "reader", "GET", path, headers=headers)
        print(f"{headers}: {status} after {time.monotonic() - began:.2f} s")
        assert status == 503 and time.monotonic() - began < most


def readers_that_do_not_read_slow_no_report():
    """P98"""
    group = with_a_van()
    assert group.send("van", noise(8000), via=1, patience=WAIT_S)
    probe, session = Probe(group).connect(), session_of(group)

    def median_wait():
        waits = []
        for _ in range(200):
            began = time.monotonic()
            assert probe.saves(b"report")
            waits.append(time.monotonic() - began)
        return statistics.median(waits)

    before, stuck = median_wait(), [connect(group, "reader", 1 + n % 5) for n in range(40)]
    for connection in stuck:
        connection.request(
            "GET", f"/v1/sessions/{session}/reports", headers={"Accept": "application/x-ndjson"}
        )
    time.sleep(10)
    print(f"the median wait was {before * 1000:.1f} ms, and is {(after := median_wait()) * 1000:.1f} ms")
    assert after < 3 * before + 0.02


def a_split_that_lacks_a_server_is_dropped():
    """P156"""
    group = with_a_van([1] * 5)
    before = [it["id"] for it in group.status()["shards"]]
    away = max(set(range(2, 6)) - {shard(group)["leader"], group.status()["control"]["leader"]})
    group.servers[away].send_signal(signal.SIGSTOP)
    began, done = time.monotonic(), group.run("split", 0, "--server", 1)
    print(f"after {time.monotonic() - began:.0f} s: {done.stderr.strip()}")
    assert done.returncode == 1 and group.send("van", ["more"], via=1, patience=WAIT_S)
    group.servers[away].send_signal(signal.SIGCONT)
    heal(group)
    assert [it["id"] for it in group.status()["shards"]] == before and shard(group)["role"] == "open"
    assert len(saved(group)) == 21


def a_group_that_was_created_at_its_size_stays_as_it_is():
    """P157"""
    group = with_a_van([2, 2, 2])
    group.must("autosplit", "on", "--window-s", 12, "--min-reports-per-s", 1)
    layout = lambda: [(it["id"], sorted(it["voters"])) for it in group.status()["shards"]]
    for n in range(40):
        group.must("enroll", f"cab{n}", "--home", "s1")
    before, probes = layout(), [Probe(group, f"cab{n}", 1 + n % 2).connect() for n in range(40)]
    ends = time.monotonic() + 60
    while time.monotonic() < ends:  # One site has all the load, and its two shards about half each.
        assert all(probe.saves(b"a", b"b") for probe in probes)
    assert layout() == before, (before, group.run("status").stdout)


def former_voters_do_no_harm_and_a_revived_log_is_shut_out():
    """P28, P29"""
    group = with_a_van([1] * 5)
    group.power_off(1, 2, 3, 4, 5)
    for server in (1, 2, 3, 4, 5):
        shutil.copytree(group.data(server), f"{group.root}/copy{server}")
    group.start(1, 2, 3, 4, 5)
    heal(group)
    is_repaired = lambda: group.status().get("claims", {}).get("redundancy", {}).get("standing") == "holds"
    for site in ("s1", "s2", "s3"):
        group.add(site)
    for server in (1, 2, 3):
        group.must("drain", server, timeout=600)
    assert group.send("van", ["after the moves"], via=6, patience=WAIT_S)
    eventually("all is repaired", is_repaired)

    # Former voters come back empty, with no harm.
    group.power_off(1, 2, 3)
    group.restart_empty(1, 2, 3)
    eventually("all is repaired", is_repaired)
    assert group.send("van", ["and after that"], via=1, patience=WAIT_S)

    # Beyond the limit: the five first voters meet on snapshots, while the three new ones are away.
    group.power_off(*range(1, 9))
    for server in (1, 2, 3, 4, 5):
        shutil.rmtree(group.data(server))
        shutil.copytree(f"{group.root}/copy{server}", group.data(server), ignore=lambda *_: ["origin"])
    group.start(1, 2, 3, 4, 5)
    group.must("enroll", "other", "--home", "s1")
    assert group.send("other", ["forked"], via=1, patience=WAIT_S)
    group.start(6, 7, 8)
    # Whether two of the present voters now hold a fork depends on whom they meet first.
    forked = lambda: [it["id"] for it in group.status().get("servers", []) if it["forked"]]
    eventually(
        "it ends, or is named", lambda: forked() or is_repaired() and group.count_reports("van", 1) == 22
    )
    time.sleep(10)
    print("forked:", named := forked())
    assert all(says(group, f"The log of server {it} has forked") for it in named) and set(named) <= {4, 5}
    for server in named:  # As `status` says to.
        assert files_with(b"forked", group.data(server))
        group.restart_empty(server)
    eventually("all is repaired", is_repaired)
    assert group.send("van", ["last"], via=1, patience=WAIT_S) and len(saved(group, via=4)) == 23


def a_vehicle_takes_only_a_list_that_its_root_has_signed():
    """P470, P471, P472. Its home is dead, and two further addresses are not."""
    groups.append(group := Rig([2, 2, 1]).found())
    plan = Path(group.root, "plan.toml")
    further = (
        f'[[further]]\naddress = "{group.addresses(n)[0]}"\nsites = ["s{(n + 1) // 2}"]\n' for n in (1, 3, 5)
    )
    plan.write_text(plan.read_text() + "".join(further))
    group.must("init", "--update", plan)
    group.must("addresses", "publish", "--yes")
    for name in "van", "fooled", "fetching":
        group.must("enroll", name, "--home", "s2")
    list_of = lambda name: Path(group.dir, "vehicles", name, "addresses.bin")
    flip(list_of("fooled"), 3)  # another serial, under the same signature
    list_of("fetching").unlink()
    assert group.send("fetching", noise(300), via=1, patience=WAIT_S)
    group.kill(1)
    assert group.send("van", ["by another address"], via=1, patience=WAIT_S)
    assert group.send("fetching", ["by the list that it fetched"], via=1, patience=WAIT_S)
    assert not group.send("fooled", ["by a forged list"], via=1, patience=15)
    assert saved(group, "van", via=3) == [b"by another address"] and saved(group, "fooled", via=3) == []
