# Bug 405: one broken link read as `stalled`

Status: fixed.

With only the path from server 1 to server 3 cut, `status` said `stalled` in 26 of 31 calls while every shard acknowledged. It advised starting, or else removing, the four servers that held the quorum.

There were two causes. Any replica that knew of no leader answered for its log, and the first answer was final. And the advice repeated that replica's list of the voters that it missed, though `status` had just spoken to them.

| Option | Why, or why not |
|---|---|
| Only leaders answer | A log that is really stalled could then not say whom it waits for |
| The command asks several servers, and merges | `GET /v1/status`, and every other command that reads it, would stay wrong |
| After a leaderless answer, the server asks every other holder, and prefers a leader's (chosen) | It needs no new message, so it works beside older servers. A healthy group sends nothing more |

The cost is that the status of a stalled log takes the full 1.3 s if one of its holders is silent and has not closed its connection.

The advice now has one rule (`cli/src/overview/absence.rs`). A removal is suggested only for a server of which nobody has a sign of life, and only if at least two servers have been heard from.
That also covers a server whose API alone is out of the operator's reach. A majority of witnesses was considered, but after a blackout a minority may be all that there is.

The first try called a server that had just been killed "running" for a few seconds, which two tests of membership caught. A refused connection is later news than a check-in, so it now counts for more.
A firewall can refuse one too, so the advice says how to tell the two apart.

The test is `a_replica_that_cannot_hear_its_leader_does_not_speak_for_the_log`, in the simulation.
