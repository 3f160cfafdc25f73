"""Bug 780. A group is frozen, as if cut off from its operator and its store, and is restored elsewhere. It then wakes, with no
blackout. Within two rounds of footprints it must stop acknowledging reports, since the new group will never get them."""

import signal

from erasure_rig import until
from group import verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
old.enroll("van")
assert old.report("van", ["archived"], patience=60)
old.await_archived()
for process in old.servers.values():
    process.send_signal(signal.SIGSTOP)
assert not (said := Restored(old, is_careless=True).said).returncode, said
for process in old.servers.values():
    process.send_signal(signal.SIGCONT)

has_stopped = until(lambda: "restored already" in old.run("status").stdout, 120)
is_acknowledged = old.report("van", ["lost"], patience=8 if has_stopped else 60)
assert has_stopped or is_acknowledged, "it takes no report, and does not say why"
verdict(is_acknowledged, f"the old group acknowledged a report after its restore: {is_acknowledged}")
