# Bug 1347: a roll before an unsafe recovery revived a credential

Status: fixed. Found by a tester of bug 884's fix.

Only the lost servers and the backups knew that a reader was revoked. The root was replaced before the shards had read their backups, and an earlier root's records count for nothing.

Servers cannot sign them again, and to heed them would let that root's thief revoke anyone. So a roll that goes without servers, or follows an unsafe recovery, first has the backups' records read and published. It asks if the store cannot be read.

The case is `histories/roll_revives_a_credential.py`.
