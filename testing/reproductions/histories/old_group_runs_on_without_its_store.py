"""Bug 1061. A group that never stops, and cannot reach its store, is restored elsewhere. It must not acknowledge a report that
the new group will never get."""

import os

from group import verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
old.enroll("van")
old.await_backups()
os.rename(old.lake, elsewhere := f"{old.root}/elsewhere")
old.lake = elsewhere
assert not (said := Restored(old).said).returncode, said
is_acknowledged = old.report("van", ["lost"], patience=90)
verdict(is_acknowledged, f"the old group acknowledged a report after its restore: {is_acknowledged}")
