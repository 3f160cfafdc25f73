# Bug 4241: a restore dropped the listed endings of a shard that no source had

Status: fixed. Found by a tester of the operator's tools.

A region with no store was restored from another region's. A van that `endings.jsonl` had as revoked, and a replaced tracker, were both acknowledged again.

**Cause.** The list was applied to each shard that some source had. A root with no source begins empty, and was never shown it.

**Fix.** Each listed session that is revoked or has had a new key, and that no source's shard has had, joins those of `--revoked`, which reach empty roots.

**Cost.** A tracker's replacement is refused too, until `enroll --replace`, as for any listed key that is later than the sources.

**Test.** `histories/restore_drops_listed_endings_of_a_shard_with_no_source.py`, plain and `new-site`.
