# Bug 204: a short log could not change its leader, and so was never repaired

Status: fixed.

Found by a tester of the fix of [bug 186](bug-186-a-control-group-that-missed-a-move-cannot-go-on.md).

A server was being drained to one that was down, and three other voters were then lost for good. After `unsafe-recover` the drained server had most, so it led. It went on with the old move, which left it out of the new voters, and then had to hand over. It never did, so the shard acknowledged nothing until that server was restarted.

A leader hands over only to a voter that can reach three voters. That counted the abandoned ones as out of reach, and only two others were left.

Abandoned voters are now left out of the count. If fewer than three remain, a successor must reach them all. Nothing changes for a log that has no abandoned voter.

`commands/drained_leader_of_a_short_log.py` shows it on real processes.
