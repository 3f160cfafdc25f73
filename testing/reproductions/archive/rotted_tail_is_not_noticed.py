"""A tail rots in the store while its shard runs on, and sends more. The shard still has those reports, so it should send
them again, or else stop saying that the store has every report."""

import glob
import os

from group import need, verdict
from restore_rig import Fleet, Restored
from tails_rig import await_tails, with_quick_tails

group = with_quick_tails(Fleet([1] * 5)).found().with_archive("1day")
group.enroll("van")
reports = [f"report-{n}" for n in range(30)]
need(group.report("van", reports[:10]), "no ack")
await_tails(group)
for path in need(glob.glob(f"{group.lake}/group-*/tails/*/*.tail"), "there is no tail"):
    with open(path, "r+b") as file:
        file.write(bytes(os.path.getsize(path)))
for later in reports[10:20], reports[20:]:
    need(group.report("van", later), "no ack")
    await_tails(group)
group.lose_every_disk()
found = Restored(group).found().query("van", "--skip-lost")[0]
need(found[-20:] == reports[10:], "the sound tails were not restored")
verdict(
    found != reports,
    f"the metric said that nothing was lacking, and {len(found)} of {len(reports)} reports were restored",
)
