"""While servers 4 and 5 are down, a store is set and a reader is revoked. The other three are lost, an unsafe recovery forgets that
store, and a second is set. A restore that is given both stores must keep the reader out."""

import shutil

from group import need, verdict
from sources_rig import say
from survivors_rig import Survivors

group = Survivors()
group.must("credential", "issue", "reader", "leaver", "--out", leaver := f"{group.root}/leaver")
group.must("credential", "issue", "reader", "stayer", "--out", stayer := f"{group.root}/stayer")
group.stop_the_survivors()
group.archive_from_another_folder()
group.revoke_from_another_machine("leaver")
group.lose_the_others()
group.recover_unsafely(None)
first, group.lake = group.lake, f"{group.root}/second"
group.with_archive().await_archived()
group.restore_and_tidy("--from", first, "--from", group.lake, disks=[group.data(it) for it in range(4, 9)])


def is_served(reader):
    shutil.copy(f"{group.dir}/admin/group.id", reader)
    return say(group, "query", "van", "--skip-lost", "--credentials", reader).returncode == 0


need(is_served(stayer), "a reader that was never revoked is refused")
verdict(served := is_served(leaver), f"the revoked reader is served: {served}")
