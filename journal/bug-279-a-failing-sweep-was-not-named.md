# Bug 279: a sweep that kept failing left `status` unproven with no cause

Status: fixed. Found by review of the fix of bug 247.

In a group that had been restored in place, the store refused to list a shard's folder. After a change of leader, `status` was unproven for as long as that lasted, and said only that a check takes seconds.

Since bug 247 such a shard waits for its leader's first sweep, and a sweep that fails says nothing.

When a leader that waits so begins its third sweep and has heard of none, it now reports that as what holds up its archive. `status` names the folder, and says to check that the servers may list and read it. The store's own error is still only in the debug log. A first sweep that is merely that slow is reported in the same words until it ends.

Beside that cause, `status` still said that the check "takes seconds", for as long as the sweeps failed. So while the archive is held up, a read of it that is outstanding now has that as its reason, and no time. The claim stays unproven.

`failing_sweep_is_not_named.py` failed without either fix.
