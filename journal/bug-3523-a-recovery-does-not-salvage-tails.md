# Bug 3523: an unsafe recovery gave up reports that tails had

Status: fixed, but for [bug 3600](bug-3600-a-segment-that-tails-have-in-part.md). Found by [the check of the store](the-check-of-the-store.md).

With three of a shard's five disks gone, the other two cannot decode its local history. The store had all but the last minutes of that in tails, but salvage read only archived objects. In the test the group kept none of 20 reports.
Those reads were refused as lost, so no answer was wrong. But the shard's next purge deleted the tails.

**Fix.** A sweep also lists the lost parts that tails cover. Salvage then makes each with the restore's own `Refill::cover`, `read_part` and merge, and it is uploaded, read back and listed as before. No format changed.
One function, `salvageable_from_tails`, answers the sweep, the salvage and the round that deletes tails.

| A tail counts if | Because |
|---|---|
| Its writer's last entry is in the surviving log | That is the restore's rule |
| Or it was made in the very run of entries that the cut ended, and the segment was committed before the cut | Those logs agree on all that was committed. The restore's rule alone takes no tail that was made after the last surviving report, which is the newest tail of every idle shard |
| And it is without no erasure from beyond the cut | Its name has only a count of erasures, so nothing would tell readers of the hole |
| And its voucher is genuine | A recovery ends every key, so an ended one is believed after a cut, as for objects |

The surviving log's erasures are left out as the part is written, or by the next purge.

**Purges.** A recovery repeats the lost history's erasures and purges at once, so it would have raced the salvage. A tail now stays while a part can be salvaged from it, by the leader's state or by the store's backup, and the purge waits.
A damaged tail would then hold up a purge for ever. So [the scrub](bug-3524-a-rotted-tail-is-not-noticed.md) reads each tail that a purge waits for, and lets go of one that fails in two rounds.

| Option | Why not |
|---|---|
| Name the tails in the transfer | That is a new message, and a segment may take a thousand |
| Serve reads from tails | Every reader would need a second path, for a rare case |
| Take a tail from after a blackout that only the lost history had | Nothing shows that it did not go back to a snapshot there |

**Tests.** `archive/recovery_gives_up_what_tails_have.py`, and the last tests in the simulation's `salvage.rs`.
