# Bug 1465: a roll before an unsafe recovery still revives a credential

Status: fixed in part. Found by a tester of bug 1347's fix.

After `recover`, a roll needed no `--without`, and so read no backups. It now does.

If the survivors have also missed a move of the archive, it reads the old store's backups. It should heed the note `left`, which has not been tried.

The cases are `histories/roll_revives_a_credential.py` with `recover`, and with `moved`, which is `manual` since its set-up races the shards.
