# Bug 1444: a restore drops the commands in a log after a gap

Status: open. Found by a tester of the fix of bug 865.

Running servers were copied, `shards/` before `log/`, across a flush. The restore kept those logs' reports, but neither a queued command nor a result. It names the gap, and not the commands.
A van whose key was replaced in those logs ends up revoked, and must be given another.

**Cause.** `what_applies`, in `state/bridge.rs`, leaves out every change to a mailbox, since most suppose the changes before them. A new command need not. No fix has been tried.

**Test.** The open case `sources/commands_after_a_gap.py`.
