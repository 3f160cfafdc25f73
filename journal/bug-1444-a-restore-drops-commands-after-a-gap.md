# Bug 1444: a restore drops the commands in a log after a gap

Status: fixed. Found by a tester of the fix of bug 865.

Running servers were copied, `shards/` before `log/`, across a flush. The restore kept those logs' reports, but neither a queued command nor a result.
A van whose key was replaced in those logs ended up revoked.

**Cause.** `state/bridge.rs` left out every change to a mailbox, since most suppose the changes before them. It took a new key only as the end of the old one. It also stopped at the log's last report, so a log with none gave nothing.

**Fix.** The restore goes on to the last entry that saves anything for a vehicle or a sender.

| After the gap | What the restore does |
|---|---|
| A new command | Keeps it, and holds it like any other |
| A step of a known command | Applies it. Every command from before the gap counts as perhaps offered |
| The result of a command from the gap | Keeps it in a letter with no sender, as for [bug 1442](bug-1442-a-restored-group-drops-a-result.md). No source has that command's id, so the letter gets another |
| A new key, a revocation or a workshop's record | Applies it in its order. As for a whole log, no disk may undo a backup's revocation |
| A ticket of a key that was given in the gap | Revokes the session, as before. No source has that key |

A step names its letter by a number that counts the changes in one millisecond. So a step that changes nothing is still counted, or a command that followed it would get another number than its leader gave it.

**Test.** `sources/commands_after_a_gap.py`.
