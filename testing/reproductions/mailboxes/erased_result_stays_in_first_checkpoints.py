"""Bug 1132. A van has a result. The group is restored, and step 12 is followed. `erase --now` says that the bytes are gone from the
servers, but each server's restored/ folder has the result. With --control the result comes after the restore."""

import os
import shutil

from erasure_rig import files_with
from group import need, verdict
from restore_rig import Fleet
from steps import CONTROL, say


def give_result(group, name):
    """Has the vehicle do a command. Returns its result, which is its payload too, and which files can be searched for."""
    if not os.path.exists(f"{group.dir}/credentials/dispatch.sender"):
        group.must("credential", "issue", "sender", "dispatch")
    result = "@@" + os.urandom(20).hex()
    group.must("command", "send", name, "--payload", result)
    group.must(
        "receive",
        name,
        "--to",
        group.addresses(min(group.servers))[0],
        "--exec",
        f"cat >/dev/null; printf {result}",
    )
    return result.encode()


g = Fleet([1] * 5).found().with_archive()
g.enroll("van")
need(g.report("van", ["one"]), "ack")
result = None if CONTROL else give_result(g, "van")
g.await_archived()
old = g.id
g.must_restore()
shutil.rmtree(g.former), shutil.rmtree(f"{g.lake}/group-{old}")
say(g, "declare-wiped", 1, 2, 3, 4, 5)
result = result or give_result(g, "van")
need(not say(g, "erase", "van", "--now", "--yes", timeout=200).returncode, "erase")
found = files_with([result], f"{g.dir}/servers", g.lake, *map(g.data, g.servers))
verdict(found, f"the erased result is in {sorted(found)}")
