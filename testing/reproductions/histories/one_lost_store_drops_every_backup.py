"""A group of two regions goes back to a cold copy, and one region's store is lost for good. So the operator
gives `restore --disk` a list of that region's revocations. The command then read neither store, and the
other region accepted a vehicle that had been revoked, and served reports that had been erased."""

import os

from group import is_refused, noise, verdict
from stores_rig import Fleet

group = Fleet([2, 2, 1] * 2, ["eu"] * 3 + ["us"] * 3).found()
lost, kept = urls = [f"{group.root}/eu", f"{group.root}/us"]
for url in urls:
    os.mkdir(url)
    group.must("archive", "set", url, "--region", os.path.basename(url), "--after", "1s")
group.enroll("van", "s4")
assert group.report("van", noise(5))
group.take_cold_copy()
group.must("revoke", "van")
# This ends only once a backup has the erasure, and so the revocation too.
group.must("erase", "van", "--now", "--yes", timeout=300)

os.rename(lost, f"{lost}.gone")
# Every read through a link to itself fails, as on a dead disk.
os.symlink(lost, lost)
group.return_to_cold_copy()
assert is_refused(group.restore("--from", kept), "--store-is-lost")
os.mkdir(new := f"{group.root}/new-eu")
done = group.restore("--from", kept, "--to", f"eu={new}", "--store-is-lost", "--revoked", "/dev/null")
print(done.stdout, done.stderr)
assert done.returncode == 0
group.enroll("other", "s4")
assert group.report("other", ["it is open"], patience=120)
is_accepted, served = group.report("van", ["thief"], patience=5), group.query("van")[0]
verdict(
    is_accepted or served, f"the revoked van is accepted: {is_accepted}; {len(served)} reports are served"
)
