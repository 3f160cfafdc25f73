# Bug 660: a credential's revocation succeeded before it was safe

Status: fixed. Found by reading.

`credential revoke` succeeded once the control group had the record. A backup and a footprint usually followed within seconds, but not while the store was down or paused.
Snapshots from before the revocation then served the revoked key, and a restore without the root's latest folder gave it to the new group.

It is [bug 500](bug-500-a-blocked-name-succeeded-before-it-was-safe.md) again, and has the same fix: a leader that is asked to confirm the records drafts one entry after them, and waits for its backup and footprint.
Every shard with history is asked, since any one that served would give its reports to the key. `credential issue --replace` and `credential publish` wait too.

| Choice | Why |
|---|---|
| `POST /v1/credentials?confirm=true`, and no call of its own | That call is open to any key, so an admin can still revoke itself |
| Not the default of that call | The command first makes it at every server, and each would ask every shard |
| A server's new key is not waited for | Its thief has the group secret until `rekey --fresh` |
| A group that waits for a restore is not waited for | It makes no backups, and the restore reads its disks and the root's folder |

The tests are `snapshots_that_lack_a_confirmed_revocation_of_a_credential_are_noticed_by_every_shard` and `histories/revocation_succeeds_before_it_is_safe.py`.
