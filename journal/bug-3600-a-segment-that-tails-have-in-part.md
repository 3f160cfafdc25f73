# Bug 3600: an unsafe recovery gave up a segment that tails had only in part

Status: fixed. Found while fixing [bug 3523](bug-3523-a-recovery-does-not-salvage-tails.md).

A part was salvaged whole or not at all. So a segment that ended after the last tail was given up, though tails had its start, and the next purge deleted those. The same befell the tails around a damaged or unlisted one, and those of the lost history's later reports.

**Fix, in two halves.**

- **A part is salvaged as far as its tails go.** The manifest could already say that a part lacks one session's first reports. One such record now says that it may lack any session's last ones. It goes under the part's last session, so the feed gives all that the part has and then refuses the gap, by the code that it had. Vouchers, purges and restores carry it unchanged. It needs group version 5, since 0.4.0 would take it for an empty record.
- **A purge writes a tail again if that may be a last copy,** without the erased reports, and only then deletes it. What this log has given up keeps a name of this log, so a salvage or a restore can still use it. What lies beyond the cut gets a name of no log, since it now lacks reports that its own history never erased. A restore writes that to `left-behind/`.

A shard that has begun again from its backup salvages only what that backup counted, for [bug 188](bug-188-a-given-up-shard-salvaged-what-it-never-counted.md)'s reason.

| Option | Why not |
|---|---|
| Split the segment where the tails end, as a restore does | That gives later flushes other numbers, and a running log has pieces under the old ones |
| A record for each session that lacks reports | A shard may have a million, and every backup has the manifest |
| A tail at every flush | It only shortens the four minutes |
| Have a purge wait for such tails, and name them | The erasure's 30 days would then rest on the operator |

We first put that record into a reader's answer too, and so changed a message that servers send each other. The golden bytes caught it.

**What it costs.** The gap that `status` and readers are told of has all of the segment's dates, though its first reports can be read. Each purge reads and sends such tails again, until they expire.

**What is left.** A part is salvaged once, and its reports of a session must be consecutive. So if a tail in the middle is missing or damaged, or was sent after an erasure that the survivors lack, the group serves none of that segment. The other tails stay.
The tails of a shard that no longer exists had [the same fault](bug-4380-a-purge-deletes-a-forgotten-shards-tails.md).

**Tests.** In the simulation's `salvage.rs`: `a_segment_that_ends_after_the_last_tail_…`, which was the known issue's, and `purges_take_only_the_erased_reports_…`.
