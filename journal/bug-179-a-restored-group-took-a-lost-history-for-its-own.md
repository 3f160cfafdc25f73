# Bug 179: a restored group took a lost history's objects for its own

Status: fixed.

A tester of the operator's tools found it.

A group had an unsafe recovery. A new group was restored from its archive, and later had an unsafe recovery too. `erase --now` then deleted the only copy of another van's 20 acknowledged reports, left the 20 erased ones in the store, and exited 0. If the old group had two unsafe recoveries, and the new one purged before its first, the shard archived nothing more.

A restored shard keeps its cuts, but the new group counts unsafe recoveries from 0. A cut's mark was made of that count and of the last restoration in place, of which there was none. So the first new cut had the mark of an inherited one, and the lost history's objects passed for the shard's own. The fence took its height from an inherited cut too, and so fell at the first new one.

The entry that records an unsafe recovery now names the group's history, which is the group's random id until a restoration in place, and the mark is made from that. The fence ignores inherited cuts. A mark has 24 bits of the history, so two still agree once in 16 million times. That entry is up to 10 bytes longer.

`restored_group_counts_recoveries_again.py` shows both, with `mark` and `fence`.
