# Bug 4083: as delete markers gathered, a restore, the keeper and tails timed out

Status: fixed. Found by a tester who set the product beside the real programs that it works with.

Each backup and tail leaves delete markers, and the guide had no rule that removes them. MinIO passes over one in about 20 µs, and says nothing meanwhile. A listing had 30 s, so two million ended every restore.

**Fix.**

- **The guide has the rule.** A folder then has a week's markers.
- **A listing is patient.** If it has no answer in 30 s, and the store lists an empty prefix at once, it is asked for again with four times as long, up to two hours. A dead connection still costs only the first wait. How long each slow folder took is remembered.
- **Backups are listed shard by shard,** 16 at a time, if one listing of them all takes over 5 s.
- **A round of tails skips the markers.** Tails' names sort by position, so once its folder has taken 5 s, a leader lists from the first that is in use. Its sweep lists the rest for a hundredth of the time, and at each purge.

With 3,000,000 markers among five shards' backups, which MinIO took 52 s to list, the keeper and the restore both succeeded. The whole script took 487 s, on a crowded machine.

| Option | Why not |
|---|---|
| Find the latest backup by a fixed name | A former leader may write it last. A restore that believed it would undo a confirmed revocation |
| List backups after the last known name | Their numbers are not padded, so term 10 sorts before term 9 |
| Page through the list of versions | Each page is short, but it needs another right, and passes over just as many |

**What is left.** Backups, purges, the keeper and a restore still pass over all of a shard's markers. A store that is silent now takes 34 s to fail a listing, or 39 s for tails, and not 30.

**Tests.** `archive/delete_markers_stop_tails_and_a_restore.py`, on a mock that is as slow, and with `--manual` `archive/restore_cannot_list_a_bucket_that_has_aged.py`, on MinIO.
