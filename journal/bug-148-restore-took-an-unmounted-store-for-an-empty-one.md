# Bug 148: `restore` takes a store that is not mounted for an empty one

Status: fixed.

[The recorder](../testing/audit/README.md#the-recorder) found it with seed 5901, in a group of two regions whose stores were unmounted for moments while `restore --yes` ran. The command exited 0.
One region's shards began empty, with no store, no names and no revocations, and `status` said `healthy`. The command then said to delete the old group's folder, which had the only copy of those reports.

Servers call a store unavailable if it lacks the group's marker, and never call its objects missing. `restore` did not look for the marker. So a store that was away when the backups were listed
had "no backup", and one that went away during the copying "lacked objects". It asked before it went on in either case, but `--yes` answered for it, and the question blamed the wrong thing.

`restore` now checks each store for the old group's marker after it has listed the backups, and again before it calls an object missing. It looks twice each time, since a store may be away for a listing and back for the check.
The error says what to do about a store that is away, one that is lost, and a copy that lacks its marker. The cost is one more listing and a few small requests.

`restore_takes_an_unmounted_store_for_empty.py` shows both cases. They were broken before the fix, and hold after it.
