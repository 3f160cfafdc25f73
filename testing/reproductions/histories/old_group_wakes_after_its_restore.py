"""Bug 780. A group is frozen, and is restored elsewhere. It then wakes, with no blackout, and a report is sent at once. It must
never be acknowledged, since the new group will not get it. With `unmounted`, the old group cannot reach its store at first."""

import signal
import sys

from group import verdict
from restore_rig import Fleet, Restored, wait_for
from sources_rig import mount, unmount

old = Fleet([1] * 5).found().with_archive("1day")
old.enroll("van")
assert old.report("van", ["first"], patience=60)
wait_for("backups", lambda: sum(map(bool, old.backups().values())) == 5)
for process in old.servers.values():
    process.send_signal(signal.SIGSTOP)
assert not (said := Restored(old, is_careless=True).said).returncode, said
if is_unmounted := "unmounted" in sys.argv:
    unmount(old.lake)
for process in old.servers.values():
    process.send_signal(signal.SIGCONT)

is_acknowledged = old.report("van", ["lost"], patience=15)
if is_unmounted:
    mount(old.lake)
wait_for("`status` to say why", lambda: "restored already" in old.run("status").stdout, 120)
verdict(is_acknowledged, f"the old group acknowledged a report after its restore: {is_acknowledged}")
