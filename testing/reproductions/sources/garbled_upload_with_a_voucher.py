"""An upload was garbled and repeated, and the store then loses the sound one. The garbled one has a voucher too, but
nothing can be made from it, so a restore must count the object as missing."""

import glob
import os
import sys

from group import noise, verdict
from restore_rig import Fleet, Restored
from rig import flip

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
group.report("van", noise(50)) or sys.exit("set-up failed: no ack")
group.await_archived()
group.stop()
largest = max(glob.glob(f"{group.lake}/group-*/shard-0/*.parquet"), key=os.path.getsize)
flip(largest, os.path.getsize(largest) // 2)
for path in largest, largest.replace("/shard-0/", "/vouchers/0/").replace(".parquet", ".voucher"):
    stem, suffix = os.path.splitext(path)
    # A name ends with the upload's number.
    os.rename(path, stem[:-1] + ("2" if stem[-1] == "1" else "1") + suffix)
said = Restored(group).said
said.check_returncode()
verdict("The store lacks 1 object" not in said.stderr, said.stderr)
