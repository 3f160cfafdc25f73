# Bug 4067: `unsafe-recover` could not give up a large region

Status: fixed. Found by a tester of the operator's tools.

With 191 shards lost, the command noted the removals in the folder, and was then answered 413 at every repeat. The order lists every shard that was ever given up, and its route had the default limit of 16 KiB.

It was fixed with [bug 4064](bug-4064-a-roll-was-too-large-for-its-route.md), and has the same test. The size is now checked before the removals are noted. To go on from a stuck folder, restart the survivors on this release, and repeat the command.
