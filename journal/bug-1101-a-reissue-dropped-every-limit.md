# Bug 1101: a limited reader that was revoked and issued again got the whole fleet

Status: fixed. Found by a tester of readers' clients.

`credential issue` refuses to drop a name's limits unasked, but it looked only at a key that was still in use. After `credential revoke`, the new key had no limit and no expiry, and nothing said so.
It now goes by the name's last record, revoked or not. A revoked name needs no `--replace`, so `--drop-limits` no longer does.

The case is `access/reissue_after_a_revocation_drops_every_limit.py`.
