# Bug 158: an heir believed a backup under a key that a cure had ended

Status: fixed.

Found by review of the fixes of bugs 121 and 128 together.

The heir of a shard that was given up took any backup with a genuine tag, even one from before the last `rekey --fresh` or `recover`. A thief who had a server's key from before then, and could write to the store,
could forge one with erasures. The shard then erased archived reports that nobody had asked it to.

No replica is left to say whether the shard has made a backup since the cure, and one that was lost before the cure has no other. So only the operator can decide. The heir now waits for
`unsafe-recover --trust-earlier-backups`, and both that command and `status` say so. Without the flag, the new log also ignores such a backup when it reads the store again for erasures to repeat.

The cost is that flag, for a shard that was lost before a cure. The directory's format has one more field.

The tests are `a_backup_that_a_thief_has_forged_erases_nothing_whenever_an_heir_reads_it` and `an_heir_takes_a_backup_from_before_a_fresh_rekey_only_on_the_operators_word` in `simulation/tests/given_up.rs`,
which both failed without the fix, and `commands/given_up_shard_leaves_loose_ends.py cure`.
