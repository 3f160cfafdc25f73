# Bug 3524: a running shard did not notice that a tail had rotted

Status: fixed. Found by [the check of the store](the-check-of-the-store.md).

A tail was read back once, and afterwards its leader believed the listing. So if one was garbled later, `wrenfield_archive_lacks_seconds` still said that the store had its reports. The test's restore had 20 of 30.

**Fix.** The leader reads a tail as a restore would, voucher and all, in two cases. One that fails no longer counts, so the usual round sends its reports again, and deletes it once the backup can use the new one.
The round that finds it ends early, so that `status` tells of it even if the sending then fails.

| It is read when | That finds | Within, by default |
|---|---|---|
| Its length or date has changed, or it is later than its voucher | Anything that wrote to it or cut it short | One round, which is four minutes |
| Its reports are 12 hours old, and each day after that | Rot | A day |

The second goes by the tail's name, so nothing is stored. A new leader goes back 16 minutes. If a shard has had no leader for longer, the tails that fell due meanwhile wait another day.

**Cost,** by arithmetic. A tail lives one to three days, so it is read one to three more times. At a million reports a second on 30 servers, that is 4 to 12 MB/s a server, within the 64 MiB/s that transfers may take.
Each reading makes 12 requests. A round lists the folder once more, since the first listing has no dates.

| Option | Why not |
|---|---|
| Read one at random in each round | A busy shard has thousands, and 360 rounds a day |
| Read them all every six hours | It takes 16 to 50 MB/s a server at that rate |
| Only compare the listing | Rot changes no length, date or tag |
| Delete a damaged tail at once | Its other parts may be sound, and the fault may have been in the reading |

**Tests.** `archive/rotted_tail_is_not_noticed.py`, and the last two in the simulation's `tails.rs`.
