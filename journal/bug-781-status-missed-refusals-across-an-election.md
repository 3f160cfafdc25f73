# Bug 781: `status` missed refusals across an election

Status: fixed by reading. Found by the audit's scenario `surge`, with seed 13 at 1383acf2. No report or read was affected.

Two servers lost power amid a surge. About 2 s after they returned, one `status` said `healthy`. But server 3 had by then answered Busy in every second for 7 s, and went on doing so.
[The guide](../docs/health.md) says that a group is `degraded` once it has refused packets for 3 s. The other 112 answers that the scenarios got during overloads were right.

Some of those refusals asked for a wait of 150 ms, which a server does when the shard has no leader. Without them, the others have a gap of 1.7 s, and the judge would have passed the run.
A vehicle cannot tell the two kinds apart, since they give the same reason. But `shedding_ms` counts only the longest run of any one waitlist, so it leaves out refusals for want of a leader.
That cause is from reading the code and the record. The scenario was not run again.

A server now also times its run of refusals over all its gates, whatever their cause. The run counts only if one of its own gates took part, or a shard that is down would make every server look overloaded.
To have the judge leave out waits of 150 ms would have been looser than the guide.

`an_election_amid_an_overload_does_not_end_it_and_one_alone_is_none` tests that rule. No test of real servers fails reliably without it.
