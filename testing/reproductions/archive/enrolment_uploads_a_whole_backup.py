"""Enrols three vehicles, one at a time, into a shard that has COUNT, and counts what each uploads. That must be under a
thirtieth of the first backup, and under 1 MB. A restore must then have every vehicle.

enrolment_uploads_a_whole_backup.py [COUNT]"""

import os
import re
import sys

from group import need, verdict, wait_for
from readers_rig import Gateway
from restore_rig import Fleet, Restored
from store_traffic import metric

count = int(sys.argv[1]) if sys.argv[1:] else 40_000
group = Fleet([2, 2, 1]).found()
gateway, names = Gateway(group), [f"van-{n}" for n in range(count)]
for first in range(0, count, 100_000):
    gateway.enroll(names[first : first + 100_000], "s3")
for first in range(0, count, 4000):
    gateway.save({it: [os.urandom(16)] for it in names[first : first + 4000]})
shard = int(gateway.sessions[names[0]][:4], 16)


def uploaded_by(change):
    """Until the shard has a new backup, and has deleted the last."""

    def ranks():
        return {it for it in group.backups().get(shard, []) if "." not in it}

    before, seen = sum(metric(group, "archive_written_bytes_total")), ranks()
    change()
    wait_for("a backup", lambda: (now := ranks()) and not now & seen, 300)
    return sum(metric(group, "archive_written_bytes_total")) - before


whole = uploaded_by(lambda: group.with_archive("1day"))
need(whole > 16 * count, f"the first backup has only {whole} bytes")
each = [uploaded_by(lambda n=n: group.enroll(f"new-{n}", "s3")) for n in range(3)]
group.lose_every_disk()
said = Restored(group).said
need(said.returncode == 0, said.stderr)
restored = sum(int(it.replace(",", "")) for it in re.findall(r"(?m)^\d+ +\S+ +([\d,]+) ", said.stdout)[-3:])
verdict(
    max(each) > min(whole / 30, 1e6) or restored != count + 3,
    f"the first backup took {whole:.0f} bytes, and the enrolments {each}; a restore has {restored} vehicles",
)
