# Bug 865: a restore dropped a log after a gap

Status: fixed. [Bug 1444](bug-1444-a-restore-drops-commands-after-a-gap.md) was the same for commands. Found by a tester of restores. Revoked vans were served, and reports that every log had were lost.

**Cause.** A running server flushed after its `shards/` was copied, and before its `log/` was. That log began after its checkpoint ended, and gave no entries. At first it was not even called damage.

**Fix.** Such a log is a *tail*, in `restore/src/tails.rs`. The disk is named, and the tail's revocations, replaced keys and erasures are taken. So are its reports:

| The tail's entries | What the restore does |
|---|---|
| Are counted by a later backup or disk | It uses them like any log's. So it does if `log/` was copied first, and the checkpoint covers them |
| Go on from the latest source | It takes that state on over them |
| Come after a gap | The same, and the gap becomes a lost span. Each session's count jumps to its next report's number |
| Are of a child that has no checkpoint | It makes the child from its parent first |
| Are of a child that no directory lists | It gives them to the parent, and forgets the split. Their dates count as lost, since a sibling's log may begin later |

Only changes to sessions and mailboxes are applied after a gap. A command such as "this segment is durable" names flushes that the state has never counted.
A session whose ticket shows a key from the gap is revoked, since the key on record may be a thief's. `VEHICLES AS OF` gives the start of the gap, in which a revocation may be.

The reports in the gap itself are in no file that was copied, so the guide still asks for `log/` first.

**Tests.** `sources/log_later_than_its_checkpoint.py reports`, and the slow copies of `sources/random_sources.py`.
