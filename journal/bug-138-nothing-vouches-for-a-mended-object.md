# Bug 138: nothing vouches for the version from which an object is made again

Status: open.

A listed object is missing, and the store has another version of it that lacks 20 reports which were never erased. The shard makes the object again from that. Queries for those reports then time out, and `status` says `healthy`.

The log has a fingerprint of the missing object, and none of what a lost purge made from it. So [mending](bug-045-a-lost-purge-stranded-the-archive.md) takes any version that is well formed. By the code, someone who can write to the store could supply one with reports of his own, which has not been run. `owners/` and `left` are not tagged either, so he can also stop the group from changing its store, or hide that it has left one.

No fix has been built. Whoever writes a version should put a tag beside it, under the backups' key, with the erasures that it lacks. Mending should take only a tagged version, and record as lost whatever the shard has not erased itself.

The code shows why neither half is enough alone. A version's name does not say what it lacks, since a stray that is purged keeps its segment id. And a manifest can record only a whole part as lost, so to refuse such a version would lose the other vehicles' reports in it too. The fix therefore needs a record of one session's lost reports in entries and checkpoints, which queries and the feed must consult, and a tag from each of the two writers, `transfer::upload` and `Stray::upload`. `restore` must copy the tags, which cannot cover a version's name, since a copy may be given another.

`mending_trusts_any_version.py` shows it, and is expected to fail. It relies on [bug 126](bug-126-a-repeated-erasure-goes-by-numbers.md) to make that version.
