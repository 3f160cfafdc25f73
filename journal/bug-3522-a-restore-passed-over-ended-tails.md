# Bug 3522: a restore did not say that it had passed over tails of an ended key

Status: fixed. Found by [the check of the store](the-check-of-the-store.md).

After `rekey --fresh` or a roll, a shard has a backup under the new key within seconds, but must send days of tails again. A restore in that time rightly does not believe the old ones.
But it said only that the reports went as far as `none`, or that objects were missing. An operator would have agreed to that loss, and then deleted the folder that had the reports.

**Fix.** Its question names the shards whose reports are only in such tails, and `--trust-earlier-backups`.

**Test.** `archive/restore_passes_over_tails_of_an_ended_key.py`.
