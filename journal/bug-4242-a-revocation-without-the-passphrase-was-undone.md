# Bug 4242: a revocation that went without the passphrase was undone

Status: fixed. Found by a tester of an operator's tools.

`credential revoke` went on without the root key's passphrase, as it may. The servers that had the revocation were then lost, and after an unsafe recovery from the same folder the leaked reader worked again.

The command noted the record only if it could open the authority, so the recovery had nothing to repeat. It now notes it in `revoked-credentials.json`, which needs no key. The authority adds those to its own records whenever it reads them, as does a restore.

That file is outside `authority/`, so it may only revoke, as `revocations.json` beside it can. It counts across a roll, since it is matched by key.

`access/revocation_without_the_passphrase_is_undone.py` is broken without the fix. No test covers the restore.
