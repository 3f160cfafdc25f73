# Bug 114: an unsafe recovery gave up a segment that the store had

Status: fixed. Found by review of earlier fixes.

Two voters were away while a segment was archived, and the other three were then lost. The two that were left had only parity, so the segment was given up, and queries that needed it were refused with 410. The store had all of it.

Their manifest never heard of the upload, and nothing looked in the store for a local segment that was given up.

The leader now *adopts* the archived segments that its backup lists, if they lie wholly before the cut (`Manifest::adoptions_from`). They may be purges, if the shard's erasures begin with the same ones. Such a shard repeats its erasures only once it has three voters.

Whatever is still lost is *salvaged*. Each sweep looks for objects that cover a lost part's flushes (`Manifest::salvageable_from`). A holder writes the part again from one, with only the reports whose positions lie in those flushes, and without any that the shard has purged. It is read back and listed like any other. So it needs no backup, and takes nothing from beyond the cut.

The survivors may have had flushes that were never committed, and the lost history gave those numbers to other reports. A cut therefore records how many are known to be shared, and a lost history's object serves only for those.

It costs a field in checkpoints and a step in frames. A shard archives its history up to the lost part at once, whatever its age. The part is refused as lost until the salvage has ended, and the object that it came from stays beside it.

The simulation's `salvage.rs` shows a segment that was compacted across the cut, one that no backup has, an erasure in the lost history, and the adoption of a purge. `recovery_gives_up_an_archived_segment.py` shows adoption, and with `no-backup` a salvage. `a_lost_historys_object_is_salvaged_only_for_the_flushes_that_it_surely_shares` shows the rule.
