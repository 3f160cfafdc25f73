# Bug 753: the old group came back after its restore

Status: fixed. Found by an independent check.

A group lost power, and was restored elsewhere from its store. When power returned it said `healthy`, and acknowledged reports that the new group never got, even from a van that was revoked there.

A real restore now leaves a note, `restored`, in the old group's folder. The root signs it. After a blackout a leader counts that note as a footprint that its log lacks, and so serves nobody. If the restore is abandoned, deleting the note lets the old group go on.

| Option | Why not |
|---|---|
| Leave a footprint for each shard | It needs the old group's store key, and misses shards that no source knew of |
| Have running leaders look for the note too | Whoever gives `--despite-running` has been told that they run. A stolen root and a key to the store could stop a group at any time. [Bug 780](bug-780-an-old-group-that-never-stopped-goes-on.md) outweighed that |

A group with no store, or on release 0.1.0, still cannot know. The case is `histories/old_group_returns_after_its_restore.py`.
