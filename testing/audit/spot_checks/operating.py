"""Starting, stopping, commands and `status`."""

import glob
import json
import os
import pty
import shutil
import signal
import socket
import subprocess as sp
import tempfile
import time

from group import BINARY, noise
from kit import WAIT_S, archived, call, connect, eventually, says, session_of, with_a_van
from rig import Rig


def nothing_is_acknowledged_before_bootstrap():
    """P16, P20, P21"""
    group = Rig([2, 2, 1])
    group.must("enroll", "van", "--home", "s1")
    group.start(1, 2, 3, 4, 5)
    assert not group.send("van", ["early"], via=1, patience=8)
    group.must("bootstrap")
    assert group.send("van", ["late"], via=1, patience=WAIT_S)
    group.power_off(1, 2, 3, 4, 5)
    group.restart_empty(1, 2, 3, 4, 5)
    assert not group.send("van", ["wiped"], via=1, patience=8)
    assert group.run("bootstrap").returncode == 1


def any_two_of_six_may_be_killed():
    """P17, P25"""
    group = with_a_van([2, 2, 2])
    for pair in (
        (1, 2),
        (3, 4),
        (5, 6),
        (1, 3),
        (2, 5),
    ):  # No wait for `healthy`: the last two count at once.
        group.kill(*pair)
        assert group.send("van", ["more"], via=4 if 4 not in pair else 1, patience=WAIT_S), pair
        group.start(*pair)


def a_shard_waits_for_a_dead_server_until_it_is_removed():
    """P27, P172"""
    group = with_a_van([1] * 5)
    group.kill(5)
    group.power_off(1, 2)
    group.start(1, 2)
    eventually("status names it", lambda: says(group, "stalled", "Waiting for server 5"))
    assert not group.send("van", ["held"], via=3, patience=5)
    group.run("remove", 5, "--yes", timeout=20)  # It would wait for a server to rebuild on.
    assert group.send("van", [], via=3, patience=WAIT_S)
    eventually("every report is read", lambda: group.count_reports("van", via=3) == 21)


def three_empty_disks_stop_a_shard():
    """P30"""
    group = with_a_van([1] * 5)
    group.power_off(1, 2, 3)
    group.restart_empty(1, 2, 3)
    eventually("status says so", lambda: says(group, "stalled", "unsafe-recover"))
    assert not group.send("van", ["held"], via=4, patience=8)
    assert group.count_reports("van", via=4) in (None, 20)


def a_lone_server_says_that_it_is_unhealthy():
    """P36"""
    group = with_a_van()
    health = lambda: sp.run([BINARY, "health", "--config", group.config(1)], capture_output=True).returncode
    eventually("it is healthy", lambda: health() == 0)
    group.kill(3, 4, 5)
    eventually("it is unhealthy", lambda: health() == 1)


def a_wrong_clock_is_named():
    """P50"""
    group = with_a_van(shim=True)
    group.dial("clock", 60, 2)
    is_named = lambda: any(
        "Clocks" in line and "server 2 " in line for line in group.status().get("advice", [])
    )
    eventually("status names it", is_named)


def payloads_are_exact_in_a_pipe_and_escaped_on_a_terminal():
    """P81, P88, P124, P187"""
    group, payload = with_a_van(), "a-secret\x1b[2J"
    assert group.send("van", [payload], via=1, patience=WAIT_S)
    assert payload in group.must("query", "van", "--last", 1)
    ours, theirs = pty.openpty()
    sp.run(group.command("query", "van", "--last", 1), stdout=theirs, check=True)
    shown = os.read(ours, 4096).decode()
    assert "a-secret" in shown and payload not in shown, shown
    assert "21" in (about := group.must("vehicle", "van")) and "a-secret" in about, about
    group.must("compact", timeout=600)
    assert glob.glob(f"{group.root}/data*/shards/0/**/*.parquet", recursive=True)
    key = json.load(open(f"{group.dir}/vehicles/van/credentials.json"))["private_key"]
    logs = "".join(open(path).read() for path in glob.glob(f"{group.root}/*.log"))
    assert "a-secret" not in logs and key not in logs


def harmful_commands_ask_first():
    """P118, P126, P160, P166, P168, P176"""
    group = with_a_van()
    for command in (
        "erase van",
        "retain 1s",
        "quota --bytes-per-s 1",
        "drain 1",
        "remove 1",
        "unsafe-recover 1 2 3",
    ):
        assert group.run(*command.split(), input="").returncode == 1, command
    assert group.run("archive", "set", f"{group.root}/absent/lake").returncode == 1
    admin = connect(group, "admin")
    session = session_of(group)
    assert call(admin, f"sessions/{session}/erase", {"below": 21})[0] == 409
    assert call(admin, f"sessions/{int(session, 16) ^ 1:016x}/erase", {"below": 1})[0] == 404
    open(f"{group.root}/fleet.csv", "w").write("name\nnew\nvan\n")
    assert (
        group.run("enroll", "--csv", f"{group.root}/fleet.csv", "--out", f"{group.root}/out").returncode == 1
    )
    group.must("enroll", "new")
    group.must("revoke", "--unregistered", "blocked")
    assert group.run("enroll", "blocked").returncode or not group.send("blocked", ["in"], via=1, patience=8)
    assert group.count_reports("van", via=1) in (None, 20)
    group.await_health()


def a_vehicle_over_its_quota_loses_nothing():
    """P169"""
    group = with_a_van()
    group.must("quota", "--reports-per-s", 20, "--backlog", 20, "--yes")
    time.sleep(3)
    assert group.send("van", noise(200), via=1, patience=WAIT_S)
    eventually("every report is read", lambda: group.count_reports("van", via=2) == 220)
    assert "quota" in (about := group.must("vehicle", "van")), about


def servers_restart_one_at_a_time():
    """P180"""
    group = with_a_van()
    for server in range(1, 6):
        group.must("safe-to", "stop", server, "--wait", timeout=3 * WAIT_S)
        group.servers[server].send_signal(signal.SIGTERM)
        assert group.servers.pop(server).wait(WAIT_S) == 0
        assert group.send("van", ["more"], via=server % 5 + 1, patience=WAIT_S)
        group.start(server)
    eventually("every report is read", lambda: group.count_reports("van", via=1) == 25)


def idle_connections_keep_nobody_out():
    """P189, P193"""
    group = with_a_van()
    group.must("credential", "issue", "scraper", "watch", "--out", f"{group.dir}/watch")
    kept = [connect(group, "watch") for _ in range(17)]
    assert [call(connection, "health")[0] for connection in kept][-2:] == [200, 503]
    kept += [socket.create_connection((f"{group.net}.1", port)) for port in (27101, 27102) * 200]
    assert group.send("van", ["more"], via=1, patience=WAIT_S)
    eventually("every report is read", lambda: group.count_reports("van", via=1) == 21)


def a_restore_asks_first_and_needs_its_checkpoints():
    """P135, P144, P148, P150"""
    old = with_a_van()
    os.mkdir(lake := f"{old.root}/lake")
    old.must("archive", "set", lake, "--after", "1s")
    eventually("an object is archived", lambda: glob.glob(f"{lake}/**/*.parquet", recursive=True))
    time.sleep(10)  # for its backup
    assert old.run("archive", "off").returncode == 1
    command = [BINARY, "--dir", f"{old.root}/new", "restore", "--old-dir", old.dir, "--from", lake]
    command.append("--despite-running")
    assert sp.run(command, input=b"", capture_output=True).returncode == 1
    assert not os.path.exists(f"{old.root}/new/servers")
    sp.run([*command, "--yes"], capture_output=True, check=True)
    (note,) = glob.glob(f"{lake}/group-*/restored")
    os.rename(note, f"{old.root}/note")  # It would stop the old group, and nothing else may.
    assert old.send("van", ["more"], via=1, patience=WAIT_S)
    eventually("the old group reads on", lambda: old.count_reports("van", via=1) == 21)
    old.kill(*old.servers)
    os.rename(f"{old.root}/note", note)
    old.dir, servers = f"{old.root}/new", sorted(map(int, os.listdir(f"{old.root}/new/servers")))
    shutil.rmtree(f"{old.dir}/servers/{servers[0]}/restored")
    for server in servers:
        old.tune(server)
    old.start(*servers)
    assert "restored" in (refusal := old.run("bootstrap")).stderr and refusal.returncode == 1, refusal


def up_starts_a_group_and_resumes_it():
    """P15"""
    with tempfile.TemporaryDirectory() as folder:
        for _ in range(2):
            with sp.Popen([BINARY, "--dir", f"{folder}/group", "up"], stdout=sp.PIPE, text=True) as up:
                try:
                    assert any("ready" in line for line in up.stdout)
                    status = json.loads(sp.run([*up.args[:3], "status", "--json"], stdout=sp.PIPE).stdout)
                    assert len(status["servers"]) == 6 and len({it["site"] for it in status["servers"]}) == 3
                finally:
                    up.send_signal(signal.SIGINT)
                assert up.wait(WAIT_S) == 0
            assert not any(os.path.exists(f"/proc/{it['pid']}") for it in status["servers"])


def a_missing_object_is_named():
    """P87, P132"""
    group = with_a_van()
    for path in glob.glob(f"{archived(group)}/**/*.parquet", recursive=True):
        os.remove(path)
    group.kill(*group.servers)  # Nothing is left in any cache.
    group.start(1, 2, 3, 4, 5)
    eventually("status names it", lambda: says(group, "Missing from the archive", ".parquet"))
    group.must("enroll", "other", "--home", "s2")
    eventually(
        "a read gets 502",
        lambda: call(connect(group, "reader"), f"sessions/{session_of(group)}/reports")[0] == 502,
    )
    listed = group.run("vehicles", "--latest")
    assert listed.returncode == 1 and "other" in listed.stdout, listed


def expired_reports_leave_the_store():
    """P107"""
    group = with_a_van()
    lake = archived(group)
    group.must("retain", "5s", "--yes")
    eventually("they have gone", lambda: not glob.glob(f"{lake}/**/*.parquet", recursive=True))


def acks_do_not_wait_for_a_store_that_is_down():
    """P130"""
    group = with_a_van()
    os.rename(lake := archived(group), f"{lake}.away")
    assert group.send("van", ["more"], via=1, patience=WAIT_S)
    eventually("status says so", lambda: says(group, "degraded", "archive"))
    group.power_off(1, 2, 3, 4, 5)
    group.start(1, 2, 3, 4, 5)
    # After a blackout they do wait, since only the store can show that the disks are old copies.
    eventually("status says why", lambda: says(group, "stalled", "archive"))
    assert not group.send("van", ["held"], via=1, patience=15)
    os.rename(f"{lake}.away", lake)
    assert group.send("van", [], via=1, patience=WAIT_S)
    eventually("every report is read", lambda: group.count_reports("van", via=1) == 22)
