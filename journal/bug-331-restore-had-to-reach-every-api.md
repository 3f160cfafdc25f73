# Bug 331: `restore --in-place` had to reach every server's API

Status: fixed. Found by a tester of the fix of [bug 269](bug-269-some-disks-of-a-lost-history-are-still-let-in.md).

Every server was running on its copy, but the operator's machine could not reach one's API. The command took it to be down, and refused. No flag got past that, and the advice did not fit.

`--trust-later-disks` is the operator's word for every disk, so it now covers those that cannot be asked, and the refusal says so. With the flag, the command waits without end for a server that is really down, as it did before bug 269.

`restore_cannot_reach_every_api.py` failed without the fix, with and without `one`.
