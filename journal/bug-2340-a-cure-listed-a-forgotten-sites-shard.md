# Bug 2340: `root roll` and `recover` listed a forgotten site's shard again

Status: fixed. Found by a tester of operators' tools.

An unsafe recovery forgot a site. After `root roll`, its shard was listed on servers that did not have it, the group stalled, and the site's vans were never served. `recover` said that it could not end.

**Cause.** Both sign the folder's confirmed claims again, and [only `add`](bug-2320-a-forgotten-sites-prefix-went-to-another.md) knew that an unsafe recovery can forget one.

**Fix.** In a group that has had an unsafe recovery, both leave out a claim that no server holds. The folder keeps its record, so `add` still reserves the prefix.
To reserve it in `unsafe-recover` would miss a command that was interrupted, and a group that an earlier release had recovered.

**Cost.** The site's backups are then from before a cure, so a van whose key had been replaced there needs `enroll --replace` again.

**Test.** `histories/recovery_forgets_a_site.py roll`, and `recover`.
