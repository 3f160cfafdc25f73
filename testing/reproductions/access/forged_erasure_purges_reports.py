"""Someone who can write to the store changes an erasure in the backups so that it names another vehicle, and
mends the checksums. The operator then goes back to a cold copy, which has that vehicle's only report. Is the
report still there? If `restore` refuses, the operator does as it says."""

import glob
import os
import shutil

from group import verdict
from restore_rig import Fleet
from xxh3 import xxh3


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


group = Fleet([1] * 5).found().with_archive(after="5s")
victim, other = (int(group.enroll(name), 16) for name in ("victim", "other"))
assert group.report("victim", ["kept"]) and group.report("other", ["erased"])
group.take_cold_copy()
group.must("erase", "other", "--yes")
group.await_backups()
group.stop()

forged = []
for path in glob.glob(f"{group.lake}/group-*/backups/*/*[0-9]"):
    body = open(path, "rb").read()[:-8]
    # An erasure is a session, and then the count of its reports that are erased.
    changed = body.replace(varint(other) + b"\x01", varint(victim) + b"\x01")
    if changed != body:
        open(path, "wb").write(changed + xxh3(changed).to_bytes(8, "little"))
        forged.append(path)
assert forged and len(varint(other)) == len(varint(victim))

for server in group.copied:
    shutil.rmtree(group.data(server))
group.return_to_cold_copy()
restored = group.restore()
print(restored.stdout, restored.stderr)
if restored.returncode:
    assert "someone else has written to the store" in restored.stderr
    for folder in {os.path.dirname(path) for path in forged}:
        shutil.rmtree(folder)
    group.must_restore("--revoked", "/dev/null")
group.await_health()
reports = group.must("query", "victim", "--format", "text").split()
verdict(reports != ["kept"], f"the vehicle that nobody erased has the reports {reports}")
