"""A restored group's folder is copied before its bootstrap. The group runs, and loses every disk. `bootstrap` from that copy must be
refused, and the restore that it advises must keep what the group did. Nor may another restore of the old group be
bootstrapped unasked."""

from group import is_refused, verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
old.enroll("van")
assert old.report("van", ["first"], patience=60)
old.await_archived()
old.lose_every_disk()
abandoned, new = Restored(old), Restored(old)
early = new.copy_folder("early")
assert new.found().report("van", ["second"], home=old, patience=60)
new.must("revoke", "van")
new.await_archived()

servers = list(new.servers)
abandoned.start(*servers)
if not is_refused(abandoned.run("bootstrap", input=""), f"has run, as group {new.id}"):
    verdict(True, "two restores of one group run side by side")
abandoned.kill(*servers)

new.lose_every_disk()
new.start(*servers)
if not is_refused(new.run_from(early, "bootstrap"), "has run before"):
    verdict(True, "it was bootstrapped again")
new.kill(*servers)
new.dir = early
left = Restored(new, "--group", new.id).found().query("van")
verdict(left != (["first", "second"], 0), f"the van has {left}")
