# Bug 1010: `archive set --region` ended other regions' pauses

Status: fixed. Found by a tester of operators' tools.

A pause is one setting of the whole group. To set one region's store ended it without a word, so another region's store changed while it was being copied.

The command now names the other regions, and asks first. `--resume-others` agrees to that alone, since `--yes` would also agree to strand history. The cost is that a script which resumes a group with several stores needs that flag.

| Option | Why it lost |
|---|---|
| Mark the other regions as `unconfirmed`, as `recover` does | That also stops their backups, which a pause does not |
| A pause for each region | Every released client refuses an archive's settings that have a field which it does not know |

The case is `archive/one_regions_store_ends_every_pause.py`.
