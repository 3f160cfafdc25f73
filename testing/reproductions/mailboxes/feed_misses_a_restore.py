"""A command is queued and backed up, and its vehicle then finishes it. A reader follows the feed of commands all the while.
The group is restored from the archive, which holds that command again. The reader's cursors must give that change, or be refused."""

import json

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive(after="1day")
group.must("credential", "issue", "sender", "dispatch")
group.enroll("van")
group.must("command", "send", "van", "--key", "unlock", "--payload", "x")
group.must("revoke", "nobody", "--unregistered")
group.must("command", "cancel", "van", "--key", "unlock")
feed = "command", "feed", "--cursors", f"{group.root}/cursors", "--exec", "cat"
states = [json.loads(it)["state"] for it in group.must(*feed).splitlines()]
group.must_restore(disks=[])
is_held = "held" in group.must("command", "status", "van")
done = group.run(*feed)
states += [json.loads(it)["state"] for it in done.stdout.splitlines()]
verdict(
    is_held and not done.returncode and states[-1] != "held",
    f"held: {is_held}; the feed gave {states} {done.stderr}",
)
