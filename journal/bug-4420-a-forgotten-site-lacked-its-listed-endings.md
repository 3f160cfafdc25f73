# Bug 4420: a forgotten site came back without its listed endings

Status: fixed. Found by looking elsewhere for [bug 4241](bug-4241-a-restore-dropped-the-listed-endings-of-a-shard-with-no-source.md).

In a group with no archive, an unsafe recovery forgot a site. Once that was added again, a van that `endings.jsonl` had as revoked was acknowledged, and so was a replaced tracker.

**Cause.** The recovery had no shard to give those lines to, and `add` recalled a forgotten site's keys only from the store.

**Fix.** `add` also gives the new shard the list's keys under that prefix, before it serves. It reads only the present group's lines, so a restore between the recovery and the `add` still needs those endings repeated.

**Test.** `histories/forgotten_site_lacks_its_listed_endings.py`.
