# Bug 128: a stolen server's key to backups outlived the cure

Status: fixed.

It was found by reading the fix of bug 90. Every server's directory had the key that tags backups, and no command changed it. Someone who once had a server's files, and could write to the store at any later time,
could forge a backup's vehicles, settings and erasures. `restore --in-place` would then purge reports that nobody had erased.

Each series now has an Ed25519 *store key*, which derives from its group secret, so a data disk no longer has it either. The root certifies it for one group, and names in that certificate the last *cure*: a series that
`rekey --fresh`, `recover`, `root roll` or `root retire` began. A tag is a signature with its certificate. A secret key for each series would not have done, since servers and stale folders must check the tags of series
that they never had.

| Who reads a backup under a key from before the last cure | What it does |
|---|---|
| `restore`, in either form | Refuses, and offers `--trust-earlier-backups`. It learns of the cure from `authority/cure.json`, from any later backup, or from the copies of the disks |
| A shard, after an unsafe recovery | Ignores it if its log says that the store has had a later one. Otherwise the shard missed the cure, and that backup may be all that lists some archived reports |
| The heir of a shard that was given up | Waits for `unsafe-recover --trust-earlier-backups` |
| The sweep of a site that a restore has undone | Deletes nothing on its word, and names any object that it would have purged |

`rekey --fresh` does not wait for the next backups, since it must work while the store is down. The cost is that a restore needs that flag if a shard has made none since, or if it reads the last backup of a history
that ended before the cure. The formats of the directory, backups, checkpoints, log entries and frames change.

One case has no fix. If the thief deletes every later backup, and the operator has only a folder and disks from before the cure, all that the restore can see is just as it would be had there been no cure.
So those commands now tell the operator to copy the folder again.

The tests are `after_a_fresh_rekey_no_restore_believes_a_backup_under_a_stolen_servers_key`, `a_backup_under_a_key_that_a_fresh_rekey_has_ended_erases_nothing`,
`an_heir_takes_a_backup_from_before_a_fresh_rekey_only_on_the_operators_word`, `a_shard_that_was_down_during_a_fresh_rekey_still_repeats_the_erasures_of_its_backup` and `a_fresh_rekey_ends_a_stolen_servers_key_to_backups`. The last row of the table has no test.
