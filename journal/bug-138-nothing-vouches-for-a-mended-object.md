# Bug 138: nothing vouched for the version from which an object was made again

Status: fixed. Found by review of earlier fixes.

A listed object was missing, and the store had another version of it that lacked 20 reports which the shard had not erased. The shard made the object again from that. Queries for those reports then timed out, the feed passed over them, and `status` said `healthy`. An empty file in `owners/` stopped all archiving, and a forged `left` made `restore` send the operator to a stranger's store.

The log has a fingerprint of the missing object, and none of what a lost purge made from it. So [mending](bug-045-a-lost-purge-stranded-the-archive.md) took any version that was well formed. A manifest could record only a whole part as lost, so to refuse such a version would have lost the other vehicles' reports too.

Every upload now leaves a *voucher* (`storage/src/archive/vouchers.rs`), tagged with the store key. It has the BLAKE3 of the object, and the reports that erasures have taken from it. Mending copies a version to its disk, checks that copy against the voucher, and only then reads it. A stray that is purged gets a voucher only if it had one. What a version lacks, and the shard has not erased, goes into the manifest as one session's lost reports (`directory/src/history/lacks.rs`). Queries, the feed, the list of vehicles and `status` consult that. With no vouched version, the object is damaged, and can be put back or given up. A [salvage](bug-114-a-recovery-gave-up-an-archived-segment.md) goes by the same rules. `restore` copies the vouchers of the versions that it copies. Claims and `left` are tagged too.

It costs one more request for each upload, one more listing for each sweep, and room for a second copy of a part while it is mended or a stray is purged. The formats of entries, checkpoints and frames change, and claims and notes from before are not believed. A voucher names a purge's erasures, and not each report that it removed. So if one of those has not been repeated, the feed stops at every mended segment from before it, though some may have had no report of that vehicle.

Two things remain in the power of someone who can write to the store. He can delete a claim or `left`, as he can any object, and a store without the note is just as it was before the move. And if he has also stolen a server, his tags outlast `rekey --fresh`, since true ones from before it must still count. A voucher under such a key is taken only for a segment from before a restore or an unsafe recovery.

`mending_trusts_any_version.py` shows it in three ways, and `forged_claim_stops_the_archive.py` shows the rest. All four failed without the fix. `a_report_that_only_a_lost_purge_had_erased_is_refused_as_lost_and_no_other_is` covers a restore from the archive, and holds the feed against queries. `nothing_is_salvaged_from_an_object_until_it_has_a_voucher` and `what_a_salvaged_object_lacks_is_called_lost_until_it_is_erased_again` cover a salvage.
