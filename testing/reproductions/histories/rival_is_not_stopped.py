"""Rest of 885/1131. One group is restored twice into one store, and the first is bootstrapped. `moved`: it moves its archive, as the
guide says. `away`: it rolls its root while its paused store is away. The second's `bootstrap --yes` says that it stops the first, but
both acknowledge. With --control the first does neither."""

import contextlib
import sys
import time

from group import copy_live_store, verdict
from restore_rig import Fleet, Restored
from sources_rig import CONTROL, is_acknowledged, mount, say, tracker, unmount

is_away = "away" in sys.argv and not CONTROL
old = Fleet([1] * 5).found().with_archive()
old.enroll("a")
old.enroll("b")
old.await_backups()
old.lose_every_disk()
first, second = Restored(old), Restored(old)
first.found()
if not CONTROL:
    first.must("archive", "pause")
    if "moved" in sys.argv:
        first.lake = copy_live_store(first.lake, f"{first.root}/moved")
        first.with_archive()
    else:
        unmount(first.lake)
        say(first, "root", "roll", f"{old.dir}/successor/root-1.key", "--yes", timeout=60)
for server in (servers := range(6, 11)):
    second.tune(server)
second.start(*servers)
# Or it would be a race with the first's next backup, which shows its new root.
with first.paused() if is_away else contextlib.nullcontext():
    if is_away:
        mount(first.lake)
    is_refused = say(second, "bootstrap", "--yes").returncode
if is_refused:
    verdict(False, "refused")
second.await_health()
time.sleep(75)
acks = [is_acknowledged(it, tracker(old, van)) for it, van in ((first, "a"), (second, "b"))]
verdict(all(acks), f"75 s later, whether each acknowledges: {acks}")
