"""Every server is lost after `rekey --fresh`, when the shard has a backup under the new key and has yet to send its tails
again. `restore` must not believe those, but it must say that they are there, and take them with --trust-earlier-backups."""

import glob
import shutil

from group import copy_live_store, need, verdict, wait_for
from restore_rig import Fleet, Restored
from tails_rig import await_tails, with_quick_tails

FLAG = "--trust-earlier-backups"
group = with_quick_tails(Fleet([1] * 5)).found().with_archive("1day")
group.enroll("van")
need(group.report("van", reports := [f"report-{n}" for n in range(20)]), "no ack")
await_tails(group)
folder = f"{group.lake}/group-{group.id}/tails"
earlier, kept = glob.glob(f"{folder}/*/*"), copy_live_store(folder, f"{group.root}/kept")
group.must("rekey", "--fresh", "--yes")
wait_for("the new tails", lambda: not set(earlier) & set(glob.glob(f"{folder}/*/*")))
await_tails(group)
group.lose_every_disk()
with_new_tails = Restored(group, "--rehearse").said
need(with_new_tails.returncode == 0 and FLAG not in with_new_tails.stderr, with_new_tails.stderr)

shutil.rmtree(folder)
shutil.copytree(kept, folder)
wary = Restored(group, "--rehearse")
is_told = FLAG in wary.said.stderr
believed = wary.found().query("van", "--skip-lost")[0]
wary.kill(*wary.servers)
found, error = Restored(group, "--rehearse", FLAG).found().query("van")
verdict(
    not is_told or believed or found != reports or error,
    f"it named the flag: {is_told}. It took {len(believed)} reports without that, and {len(found)} of {len(reports)} with it",
)
