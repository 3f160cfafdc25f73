"""What a stolen admin can do to the archive and to retention."""

import copy
import os
import shutil
import time
from io import BytesIO
from itertools import product

from pyarrow import parquet

import https
from group import pieces_in
from kit import ask, eventually, heal, saved, session_of, with_a_van
from previous_release import previous
from versioned_bucket import VersionedBucket


def the_mandate_outlasts_every_change_of_the_group():
    """P237"""
    group, servers = with_a_van(binary=previous()), range(1, 6)
    first, second, his = (f"{group.root}/{it}" for it in ("first", "lake", "his"))
    for store in first, second, his:
        os.mkdir(store)
    group.must("archive", "set", first)
    group.must("retain", "1day", "--yes")
    group.migrate()
    group.lake = second
    heal(group)
    (stale := copy.copy(group)).dir = shutil.copytree(group.dir, f"{group.root}/stale")
    group.must("archive", "set", second, "--yes")
    group.must("retain", "30days")

    def thief_fails(after):
        if "recover" not in after:  # That leaves the archive paused, and so the group degraded.
            heal(group)
        for via in group.servers:
            put = lambda path, body, via=via: ask(group, path, via, "admin", "PUT", body)
            if present := ask(group, "directory", via, "admin")[1]["archive"]:
                assert put("archive", {"url": present["url"], "after_s": 86400, "paused": True})[0] == 200
            tries = [
                ("archive", {"url": f"file://{it}", "after_s": 1}) for it in (his, first, f"{second}/../his")
            ]
            tries += [
                ("archive", {"url": f"file://{second}", "regions": {"x": f"file://{his}"}, "after_s": 1})
            ]
            for path, body in [*tries, ("retention", {"age_s": 86400})]:
                assert (answer := put(path, body))[0] in (400, 409), (after, body, answer)
        group.must("archive", "set", second)
        heal(group)
        assert not os.listdir(his) and len(saved(group, via=min(group.servers))) == 20

    thief_fails("finalising")
    group.restart_empty(1, 2)
    thief_fails("empty disks")
    group.power_off(*servers)
    group.start(*servers)
    thief_fails("a blackout")
    for command in ["upgrade", "--finalise"], ["rekey", "--fresh"], ["recover", "--yes"]:
        stale.run(*command)
        thief_fails(f"{command} from a stale folder")
        group.must(*command)
        thief_fails(command)
    group.must("root", "roll", f"{group.dir}/successor/root-1.key")
    thief_fails("a roll")
    group.must_restore()
    thief_fails("a restore")


def nothing_that_an_admin_can_call_destroys_the_archive():
    """P238. The thief's worst is then undone as the guide to emergencies says."""
    del os.environ["WRENFIELD_UNPROTECTED_STORE"]
    group, store = with_a_van(), VersionedBucket()
    session, store.denied = session_of(group), {"DELETE"}
    reports = saved(group)

    def has_it(objects):
        files = [BytesIO(it) for name, it in objects.copy().items() if name.endswith(".parquet")]
        return any(parquet.read_table(it)["payload"].to_pylist() == reports for it in files)

    group.must("archive", "set", store.url, "--after", "1s")
    eventually(
        "it is archived", lambda: has_it(store.objects) and not pieces_in(f"{group.root}/data*/shards/*")
    )
    time.sleep(10)
    before = store.objects.copy()
    call = lambda method, path, body=..., via=1: https.call(group, via, "admin", method, f"/v1/{path}", body)
    for step, via in product(("write", "destroy", "delete", "mark", "claim"), group.servers):
        call("POST", "archive/probe", {"url": store.url, "token": 1, "step": step}, via)
    assert call("POST", f"sessions/{session}/erase", {"below": 20})[0] == 200
    eventually("a purge", lambda: call("POST", f"sessions/{session}/purge") and not has_it(store.objects))
    for settings in {"url": store.url, "after_s": 1, "paused": True}, None, {"url": store.url, "after_s": 1}:
        call("PUT", "archive", settings)
        time.sleep(5)
        call("POST", "lost-history")
        call("POST", f"sessions/{session}/purge")
    time.sleep(15)
    assert has_it(store.earlier)
    group.kill(*group.servers)
    (copied := VersionedBucket()).denied = {"DELETE"}
    copied.objects.update(before)
    group.must_restore("--from", copied.url, "--trust-clock", disks=[])
    assert saved(group) == reports
