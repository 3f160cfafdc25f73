"""Credentials, delegates, thieves and formats."""

import glob
import json
import os
import shutil
import subprocess as sp

import https
from group import BINARY
from kit import (
    WAIT_S,
    Probe,
    ask,
    credentials_of,
    eventually,
    files_with,
    save_a_needle,
    saved,
    session_of,
    with_a_van,
)
from wire import Outcome
from xxh3 import xxh3


def only_the_registered_key_opens_a_session():
    """P167"""
    group = with_a_van()
    for folder in ("real", "false"):  # Each enrols the name, out of the group's reach.
        shutil.copytree(group.dir, f"{group.root}/{folder}")
        command = [BINARY, "--dir", f"{group.root}/{folder}", "enroll", "cab", "--home", "s1"]
        sp.run([*command, "--api", f"{group.net}.99:1"], check=True, capture_output=True)
    real, false = (
        Probe(group, file=f"{group.root}/{it}/vehicles/cab/credentials.json") for it in ("real", "false")
    )
    false.connect()  # It keeps its ticket for later.
    assert real.connect().saves(b"unregistered")
    group.must("register", f"{group.root}/real/authority/vehicles.csv")
    assert not false.saves() and not false.saves(b"false", start=real.position)
    assert false.welcome()[0] == Outcome.REVOKED
    assert real.saves(b"registered") and saved(group, "cab") == [b"unregistered", b"registered"]


def every_command_is_safe_to_repeat():
    """P177"""
    group = with_a_van([2, 2, 2])
    session, key = session_of(group), os.urandom(32).hex()

    def state():
        shards = [(it["id"], it["role"], it["epoch"], it["reports"]) for it in group.status()["shards"]]
        summary = ask(group, f"sessions/{session}")[1]
        return shards, summary, len(ask(group, f"sessions/{session}/reports")[1]["reports"])

    group.must("retain", "12h", "--yes")  # An admin may then set any longer age.
    for method, path, body in (
        ("POST", "rekey", {"id": 7}),
        ("POST", "compact", {"id": 7}),
        ("POST", "flush", ...),
        ("PUT", "retention", {"age_s": 86400}),
        ("PUT", "quota", {"reports_per_s": 99, "bytes_per_s": 99999, "backlog": 99}),
        ("PUT", "redundancy", "five_copies"),
        ("POST", f"sessions/{session}/erase", {"below": 5}),
        ("POST", f"sessions/{session}/purge", ...),
        ("POST", "shards/0/split", ...),
        ("POST", f"sessions/{session}/revoke", ...),
        ("PUT", f"sessions/{session}/key", key),
        ("PUT", "blocked-names/nobody", ...),
        ("POST", "lost-history", ...),
        ("POST", "servers/6/drain", ...),
        ("DELETE", "servers/6/drain", ...),
    ):

        def is_done(via, call=(method, path, body)):
            status, answer = ask(group, call[1], via, "admin", call[0], call[2])
            assert status == 200, (call, answer)
            return not answer["waiting_for"]

        if path == "servers/6/drain" and method == "POST":
            group.add("s3")
        eventually(path, lambda: is_done(1))
        if "drain" not in path:  # A drained server is not healthy.
            group.await_health()
        before = state()
        for via in (2, 3, 1):
            eventually(path, lambda via=via: is_done(via))
        assert (after := state()) == before, (path, before, after)


def unknown_formats_are_refused_by_name():
    """P181"""
    group = with_a_van()
    group.must("compact", timeout=600)
    for path, expected in (("/v2/feed", 404), ("/v1/feed/v99-0-0", 400)):
        status, answer = https.call(group, 1, "reader", "GET", path)
        assert status == expected and "v1" in answer["error"], answer

    def with_changed(path, change, command):
        before = open(path, "rb").read()
        open(path, "wb").write(change(before))
        done = sp.run(command, input="x\n", capture_output=True, text=True, timeout=60)
        assert done.returncode == 1 and "99" in done.stderr and open(path, "rb").read() == change(before), (
            done
        )
        open(path, "wb").write(before)

    in_json = lambda field: lambda text: json.dumps(json.loads(text) | {field: 99}).encode()
    with_version_99 = lambda old: (new := bytes([99]) + old[1:-8]) + xxh3(new).to_bytes(8, "little")
    server = [BINARY, "server", "--config", group.config(5)]
    group.kill(5)
    with_changed(
        credentials_of(group), in_json("version"), group.command("send", "van", "--to", "127.0.0.1:9")
    )
    with_changed(f"{group.dir}/servers/5/founding.json", in_json("format"), server)
    for command in (["enroll", "new"], ["rekey", "--fresh"]):
        with_changed(f"{group.dir}/founding.json", in_json("format"), group.command(*command))
    with_changed(f"{group.data(5)}/shards/0/checkpoint", with_version_99, server)
    (mark,) = glob.glob(f"{group.data(5)}/wrenfield-v*")
    os.rename(mark, f"{group.data(5)}/wrenfield-v99.{os.path.basename(mark).split('.', 1)[1]}")
    done = sp.run(server, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and "99" in done.stderr, done
    assert not glob.glob(f"{group.data(5)}/**/*.damaged", recursive=True)


def is_refused(group, folder, servers, path="/v1/status"):
    return all(https.call(group, it, folder, "GET", path)[0] in (0, 403) for it in servers)


def a_servers_old_key_is_cut_off_and_its_new_one_is_not():
    """P194"""
    group = with_a_van()
    old = shutil.copytree(f"{group.dir}/servers/5", f"{group.root}/old")
    assert not is_refused(group, old, [1])
    for _ in range(2):
        group.must("credential", "issue", "server", 5, "--yes")
        assert is_refused(group, old, [1, 2, 3, 4])
        eventually(
            "its peers drop it",
            lambda: https.call(group, 1, "admin", "GET", "/v1/counters")[1]["peers"]["connected"] == 3,
        )
        # The second time, this is the list from before the latest key.
        if not os.path.exists(f"{group.root}/revoked.txt"):
            shutil.copy(f"{group.dir}/admin/revoked.txt", group.root)
        group.kill(*group.servers)
        for server in range(1, 6):
            shutil.copy(f"{group.root}/revoked.txt", f"{group.dir}/servers/{server}")
        group.start(1, 2, 3, 4, 5)
        group.await_health()
    assert group.send("van", ["more"], via=5, patience=WAIT_S)


def no_disk_or_log_has_the_group_secret():
    """P187, P196"""
    group = with_a_van()
    group.must("compact", timeout=600)
    text = open(f"{group.dir}/servers/1/group.secret").read().strip()
    secret = bytes.fromhex(text)
    for needle in (secret, text.encode(), str(list(secret))[1:-1].encode()):
        assert not files_with(needle, f"{group.root}/data*", f"{group.root}/run*", f"{group.root}/*.log")
    assert files_with(text.encode(), group.dir)


def a_servers_certificate_commands_nothing():
    """P197, P199"""
    group = with_a_van([2, 2, 2])
    stolen = f"{group.dir}/servers/6"
    directory = lambda: {k: ask(group, "directory", role="admin")[1].get(k) for k in ("root", "signed")}
    before, signed = directory(), {"value": {}, "signature": "00" * 64}
    for path in ("rekey/fresh", "recover", "unsafe-recovery", "prefixes", "bootstrap", "key-records"):
        assert https.call(group, 1, stolen, "POST", f"/v1/{path}", signed)[0] == 403, path
    # Any certificate may bring records of credentials, so it is their signatures that count.
    record = json.load(open(f"{stolen}/founding.json"))["signed"]["credentials"][0]
    record["value"] |= {"revoked": True, "serial": 9}
    assert 400 <= https.call(group, 1, stolen, "POST", "/v1/credentials", [record])[0] < 500
    assert directory() == before and before["signed"]

    group.must("remove", "--now", 6, "--yes")
    group.must("rekey", "--fresh")
    assert is_refused(group, stolen, [1, 2, 3, 4, 5])
    group.restart_empty(6)
    needle = save_a_needle(group)
    assert not group.send("van", ["through the thief"], via=6, patience=10)
    assert not files_with(needle, group.data(6))
    assert group.run(
        "query", "van", "--credentials", f"{group.dir}/admin", "--api", group.addresses(6)[2], timeout=20
    ).returncode


def delegates_have_only_their_own_power_and_only_until_revoked():
    """P200"""
    group = with_a_van()
    group.must("credential", "issue", "enroller", "factory", "--out", factory := f"{group.root}/factory")
    group.must("credential", "issue", "provisioner", "ops", "--out", ops := f"{group.root}/ops")
    elsewhere = lambda *args: (
        sp.run(
            [BINARY, "--dir", f"{group.root}/elsewhere", *args, "--api", group.addresses(1)[2]],
            capture_output=True,
        ).returncode
    )
    assert elsewhere("enroll", "cab", "--home", "s1", "--credentials", factory) == 0
    for flags in (["--home", "s1"], ["--home", "s2"], ["--replace"]):
        assert elsewhere("enroll", "van", *flags, "--credentials", factory)
    claim = [{"name": "van", "session": session_of(group), "public_key": "11" * 32}]
    assert https.call(group, 1, factory, "POST", "/v1/vehicles", claim)[0] == 409
    assert https.call(group, 1, factory, "PUT", f"/v1/sessions/{session_of(group)}/key", "11" * 32)[0] == 403
    assert is_refused(group, factory, [1], f"/v1/sessions/{session_of(group)}/reports")

    add = ["add", "--site", "s3", "--provisioner", ops, "--credentials", f"{group.dir}/admin", "--listen"]
    assert elsewhere(*add, ",".join(group.addresses(6))) == 0
    shutil.copytree(f"{group.root}/elsewhere/servers/6", added := f"{group.dir}/servers/6")
    group.tune(6)
    group.start(6)
    eventually("it is heard", lambda: not is_refused(group, added, [1]))

    group.must("credential", "revoke", "factory")
    group.must("credential", "revoke", "ops", "--yes")
    assert elsewhere("enroll", "late", "--home", "s1", "--credentials", factory)
    assert is_refused(group, added, [1, 2, 3, 4, 5])
    assert Probe(group, file=f"{group.root}/elsewhere/vehicles/cab/credentials.json").connect().saves(b"on")
    assert group.send("van", ["more"], via=1, patience=WAIT_S)
