"""What has been added since 0.1.0, and what that release makes of it."""

import glob
import json
import os
import shutil
import subprocess as sp
import time
from collections import Counter

import deltalake
import lz4.block
from pyarrow import parquet

import https
import wire
from group import BINARY, noise
from kit import WAIT_S, Probe, archived, ask, eventually, heal, saved, shard, with_a_van
from library import Attacker
from previous_release import previous
from sink import Broker


def is_dropped(probe, frames):
    number, seq = len(probe.sent), (probe.position.next % 65536).to_bytes(2, "big")
    datagram = probe.grant.seal_body(
        number, probe.epoch(), True, seq + bytes(wire.Extra(0, bytes(20))) + frames
    )
    probe.sent.append(datagram)
    probe.link.sendto(datagram, probe.to)
    return not list(probe.replies(3))


def packed(*lengths):
    plain = b"".join(wire.frames_of([b"x" * length for length in lengths], None))
    return wire.PACKED + lz4.block.compress(plain, store_size=False)


def sure_pointers_wait_for_the_upgrade():
    """P233"""
    group = with_a_van(binary=previous(release="0.3.0"))
    group.install(BINARY)
    heal(group)
    probe, earlier = Probe(group).connect(), wire.PACKING | wire.AGES
    assert probe.grant.features == earlier and probe.saves()
    group.must("upgrade", "--finalise")
    eventually("the feature", lambda: probe.connect().grant.features == earlier | wire.SURE_POINTERS)


def new_forms_come_with_the_migration_and_the_old_release_refuses_new_roles():
    """P226, P233"""
    group, servers = with_a_van(binary=(old := previous())), range(1, 6)
    group.kill(*servers)
    for server in servers:
        shutil.copytree(
            group.data(server), f"{group.root}/old{server}", ignore=shutil.ignore_patterns("origin")
        )
    shutil.copytree(f"{group.dir}/servers", f"{group.root}/old-servers")
    group.start(*servers)
    heal(group)
    probe, aged = Probe(group).connect(), (2048 + 4).to_bytes(2, "big") + b"\x05aged"
    assert probe.grant.features == 0 and probe.saves() and len(saved(group)) == 20

    group.migrate()
    heal(group)
    eventually(
        "the features",
        lambda: probe.connect().grant.features == wire.PACKING | wire.AGES | wire.SURE_POINTERS,
    )
    assert (
        probe.saves() and is_dropped(probe, packed(1022, 1023)) and is_dropped(probe, packed(*[1000] * 200))
    )
    assert not is_dropped(probe, packed(1022, 1022)) and probe.saves() and not is_dropped(probe, aged)
    assert saved(group)[20:] == [b"x" * 1022] * 2 + [b"aged"]

    open(listed := f"{group.root}/list.csv", "w").write("name\nvan\n")
    limits = {"plain": [], "listed": ["--vehicles", listed], "brief": ["--expires", "1d"]}
    issued = [("reader", name, flags) for name, flags in limits.items()]
    issued += [(role, role, []) for role in ("workshop", "gateway", "sender")]
    for role, name, flags in issued:
        group.must("credential", "issue", role, name, *flags)
    group.power_off(*servers)
    for server in servers:
        shutil.rmtree(group.data(server))
        os.rename(f"{group.root}/old{server}", group.data(server))
    shutil.copytree(f"{group.root}/old-servers", f"{group.dir}/servers", dirs_exist_ok=True)
    group.binary = old
    group.start(*servers)
    paths = "health", "directory", "vehicles/van", f"sessions/{probe.credentials.session:016x}/reports"
    for role, name, _ in issued:
        folder = f"credentials/{name}.{role}"
        if name == "plain":
            assert all(ask(group, path, role=folder)[0] == 200 for path in paths)
        else:
            statuses = {https.call(group, 1, folder, "GET", f"/v1/{path}")[0] for path in paths}
            assert statuses <= {0, 401, 403}, (name, statuses)


def an_urgent_report_takes_two_round_trips_whatever_the_backlog():
    """P230, P231. Replies are let go in rounds, so that round trips are counted and not timed."""
    group = with_a_van()
    path, held, lines = Attacker(group), [], noise(3000, 300)
    path.up = lambda it: [it] * (len(path.sent) < 100)  # The link fails with many packets on their way.
    command = group.command("send", "van", "--to", group.addresses(9)[0], "--urgent", "!", "--patience", 600)
    sender = sp.Popen(command, stdin=sp.PIPE, stdout=sp.DEVNULL, stderr=sp.DEVNULL, text=True)
    print(*lines, sep="\n", file=sender.stdin, flush=True)
    eventually("the link fails", lambda: len(path.sent) > 100)
    time.sleep(5)
    print("!crash", file=sender.stdin, flush=True)
    time.sleep(5)
    path.down, path.up, trips = lambda it: held.append(it) or [], lambda it: [it], 0
    while b"!crash" not in (reports := saved(group)):
        replies, held[:], trips = held[:], [], trips + 1
        path.reply(*replies)
        eventually("a reply", lambda: held)
    print(f"it took {trips} round trips, and passed {3021 - len(reports)} reports")
    assert trips <= 2 and len(reports) < 1000
    path.down = lambda it: [it]
    sender.stdin.close()
    assert sender.wait(WAIT_S) == 0
    (reports := saved(group)[20:]).remove(b"!crash")
    assert reports == [it.encode() for it in lines]


def two_names_with_one_hash_are_two_vehicles():
    """P234"""
    group, names = with_a_van(), ["van-4275327", "van-20624869"]
    for name in names:
        group.must("enroll", name, "--home", "s1")
        assert group.send(name, [name], 1, WAIT_S)
    first, second = (Probe(group, name).credentials.session for name in names)
    assert first != second and first ^ second < 1 << 26
    for change in (["rekey"], ["split", 0], ["compact"]):
        group.must(*change)
        group.power_off(*range(1, 6))
        group.start(*range(1, 6))
        heal(group)
        assert all(saved(group, name, via) == [name.encode()] for name in names for via in (1, 5))
    group.must("erase", names[1], "--yes")
    group.must("revoke", names[1])
    assert group.send(names[0], ["more"], 1, WAIT_S) and not group.send(names[1], ["more"], 1, 5)
    assert [group.await_count(name, 1) for name in names] == [2, 0]


def nothing_is_confirmed_on_fewer_than_three_disks():
    """P2, P218. Three of the five disks hang, and no site has more than two."""
    group = with_a_van(shim=True)
    group.must("credential", "issue", "sender", "dispatch")
    send = lambda key: group.run("command", "send", "van", "--key", key, "--payload", key, timeout=15)
    receive = lambda work, patience: group.run(
        "receive", "van", "--to", group.addresses(1)[0], "--exec", work, "--patience", patience
    )
    assert send("first").returncode == 0
    hung = [it for it in range(1, 6) if it != shard(group)["leader"]][:3]
    hang = "".join(f"printf / > {group.root}/dial{it}.hang; " for it in hung)
    assert receive(hang + "echo result", 10).returncode and os.path.exists(f"{group.root}/dial{hung[0]}.hang")
    assert send("second").returncode and not group.send("van", ["report"], 1, 10)
    group.dial("hang", "", hung[0])
    eventually("three disks are enough", lambda: send("second").returncode == 0)
    assert receive(f"cat >> {group.root}/done", 60).returncode == 0
    assert open(f"{group.root}/done").read() == "second"
    assert "result" in group.must("command", "status", "van", "--key", "first")


def every_way_of_reading_flags_a_vehicle_that_has_raised_an_alarm():
    """P236. It needs what the sink's checks need."""
    group = with_a_van()
    group.must("enroll", "cab", "--home", "s1")
    assert group.send("cab", ["honest"], 1, WAIT_S)
    probe = Probe(group).connect()
    claim = wire.Extra(wire.ACKNOWLEDGED, bytes(probe.position.after(b"lost")))
    assert probe.saves(extras=[claim]) and probe.saves(b"later")
    lake, broker = archived(group), Broker(group.root)
    broker.create("reports")
    broker.sink(group, "reports")
    eventually("the sink has them", lambda: len(broker.reports("reports")) == 22)
    group.must("export", exported := f"{group.root}/all.parquet")
    fed = map(json.loads, group.must("feed").splitlines())
    for reports in fed, broker.reports("reports"), parquet.read_table(exported).to_pylist():
        flags = Counter((it["name"], bool(it.get("perhaps_incomplete"))) for it in reports)
        assert flags == {("van", True): 21, ("cab", False): 1}, flags

    def gaps():
        group.must("table", lake, "--once")
        files = deltalake.DeltaTable(*glob.glob(f"{lake}/group-*/gaps")).file_uris()
        rows = [row for file in files for row in parquet.read_table(file).to_pylist()]
        return [(it["first_session"], it["last_session"], it["reason"]) for it in rows]

    session = probe.credentials.session
    eventually("the table has the alarm", lambda: gaps() == [(session, session, "alarm")])
