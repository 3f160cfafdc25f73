"""The disk under the authority's folder fills while `enroll --csv` appends to vehicles.csv (a limit on
file size stands in for that). It says "nobody was enrolled" and deletes the credentials, but the lines
that fitted stay in the ledger. Those names are taken, under private keys that nobody has, and the same
file can never be enrolled again."""

import os
import resource
import signal
import subprocess as sp
import sys

from group import Group, verdict

group = Group([2, 2, 1])
ledger = f"{group.dir}/authority/vehicles.csv"
for file, count in (("first", 3000), ("second", 200)):
    open(f"{group.root}/{file}.csv", "w").write("name\n" + "".join(f"{file}-{n}\n" for n in range(count)))
group.must("enroll", "--csv", f"{group.root}/first.csv", "--out", f"{group.root}/first.jsonl")
enroll, room = (
    ("enroll", "--csv", f"{group.root}/second.csv", "--out", f"{group.root}/second.jsonl"),
    os.path.getsize(ledger) + 8192,
)


def fill_the_disk():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (room, room))


failed = sp.run(
    group.command(*enroll), capture_output=True, text=True, preexec_fn=fill_the_disk, restore_signals=False
)
print("with a full disk:", failed.stderr.strip())
if failed.returncode == 0:
    sys.exit("set-up failed: the disk did not fill")
taken = sum(line.startswith("second-") and line.endswith("\n") for line in open(ledger))
again = group.run(*enroll)
print("with room again: ", (again.stdout + again.stderr).strip())
verdict(
    again.returncode != 0,
    f"{taken} of 200 names were left in the ledger with no credentials, and the repeat exits {again.returncode}",
)
