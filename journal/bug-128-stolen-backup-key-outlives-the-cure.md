# Bug 128: a stolen server's key to backups outlives the cure

Status: open.

It was found by reading the fix of bug 90. Every server's directory has the key that tags backups, and no command changes it. Someone who once had a server's files, and can write to the store at any later time,
can forge a backup's vehicles, settings and erasures. `restore --in-place` would then purge reports that nobody erased. Replacing the store's credentials, as the guide says, leaves the thief needing a second theft.

No fix has been tried yet. The key should be derived for each series and come with its secret. A restore must then refuse a backup from before the last fresh rekey that the authority's folder knows of,
so `rekey --fresh` must wait for every shard's next backup.

`known_issue_128_a_fresh_rekey_ends_a_stolen_servers_key_to_backups` shows that a restore still takes the stolen key.
