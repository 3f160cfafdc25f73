"""Today's programs go on with the table that a release kept, and restore a group from its archive alone."""

import re

from deltalake import DeltaTable
from fixture import LAKE, Heir, Unpacked, rows

from group import verdict
from restore_rig import Restored


class RestoredHeir(Restored, Heir):
    pass


def files_in_table():
    return set(DeltaTable(f"{old.root}/lake/group-{old.id}").file_uris())


def restored_reports_of(name):
    """A query ends by saying that whatever came after the last backup is lost."""
    done = new.run("query", name, "--format", "json")
    assert not done.returncode or "history that was abandoned" in done.stderr, done
    return rows("\n".join(re.findall(r"{.*}", done.stdout)), "seq", "received_ms", "payload")


old = Unpacked()
listed = files_in_table()
old.must("table", LAKE, "--once", "--group", old.id)
assert listed and listed <= files_in_table(), (listed, files_in_table())

# Another case may be running the same fixture, at the same addresses.
new = RestoredHeir(old, "--group", old.id, "--trust-clock", "--despite-running").found()
for name, reports in old.expected["archived"].items():
    assert restored_reports_of(name) == ([] if name == "erased" else reports), name
assert new.report("van1", ["again"], old, patience=60) and new.query("van1", "--last", 1) == (["again"], 0)
stolen = ["--credentials", "group/vehicles/stolen/credentials.json", "--to", new.addresses(new.first)[0]]
refused = new.run("send", *stolen, input="stolen\n")
assert refused.returncode and "revoked" in refused.stderr, refused
verdict(False, "the table went on, and the restored group has every archived report")
