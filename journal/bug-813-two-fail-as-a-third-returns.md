# Bug 813: a shard stops if two voters fail as a third returns

Status: open. Found by a review of changed tests, and by a tester with the recorder.

A voter that is marked away counts again only once three others have saved its return. If two of those fail first, the shard waits for them, though three sound voters are up. Release 0.1.0 had no marks, and went on.
The audit's `lost_fresh` met this, and was changed to wait for the return.

[The argument](absent-voters.md#no-rule-gives-both-without-a-spare) that five voters cannot have both this and a power cut amid maintenance still stands. These were weighed on paper, and none was modelled or built:

| Option | Why not |
|---|---|
| Mark only a server that stopped cleanly, or refuses connections | One that has lost power looks like one that is cut off. A later power cut would then wait for it, which is the worse stall |
| Let the voter count if it has not restarted | The harm comes from the two that it commits with, when they go back to old disks. Its own memory is no help while it is cut off |
| Have a witness outside the five record the return | It escapes the argument, but rebooted voters must then ask the witness. The control group is the same five in a small group, and a store is optional |

The last is what is left to try. `stalls/two_fail_as_a_third_returns.py` has the earlier scenario's faults, and is expected to fail.
