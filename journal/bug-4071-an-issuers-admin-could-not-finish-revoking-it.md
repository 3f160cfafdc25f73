# Bug 4071: an issuer's admin could not finish revoking that issuer

Status: fixed. Found by a tester of the operator's tools.

The revocation was in force, but the command waited 30 s, blamed a shard and failed, at every repeat.

A key that has ended may wait until its own end is in the archive, but only if the records named its holder. They may now name its issuer instead.

`access/issued_admin_cannot_finish_revoking_its_issuer.py` is broken without the fix.
