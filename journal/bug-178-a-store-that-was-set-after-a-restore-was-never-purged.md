# Bug 178: a store that was set after a restore was never purged

Status: fixed.

Found by a tester of the operator's procedures.

A group went back to a copy from before `archive set`, and an erasure was repeated or asked for. The store was then set again. It kept all 20 erased reports for good, while `status` had nothing outstanding and `erase --now` said that they were gone.

With no store and no listed object, a purge counts as finished. A sweep searches the objects of a lost history only for the erasures that are unfinished, so it never looked for these.

A manifest now has a hash of the URL of the store that its purges have searched. If a shard that has been through a restore or an unsafe recovery is given another store, all its erasures are unfinished again, until a sweep has found that store clean. No listed segment is written again. `erase --now` also waits until the shard has taken up the archive's latest settings.

It costs a field in checkpoints and a change in entries. After such a move, `status` shows the shard's old erasures as outstanding, or even overdue, until that sweep has ended and all five holders have answered.

`store_set_after_a_restore_is_never_purged.py` shows it in both orders.
