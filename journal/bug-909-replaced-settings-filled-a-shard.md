# Bug 909: replaced settings filled a shard

Status: fixed. Found by a tester of commands to vehicles.

**How it showed.** After 281 changes of a setting for 4,000 parked vans, their shard had no room.

**Cause.** Each mailbox kept each replaced id until it expired.

**Fix.** On group version 3, once mailboxes take an eighth of their room, the shard keeps a rollout's id once, with its first date of issue. A repeat is judged by that date, and so is refused by any mailbox that has forgotten something as late. To keep no id at all would have brought back bug 620. Settings that are sent to each vehicle apart still cost 28 bytes each.

**Test.** `mailboxes/replaced_settings_fill_a_shard.py`, which is `manual` since it takes minutes.
