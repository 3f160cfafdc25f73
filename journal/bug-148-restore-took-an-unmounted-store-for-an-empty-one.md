# Bug 148: `restore` takes a store that is not mounted for an empty one

Status: open.

[The recorder](../testing/audit/README.md#the-recorder) found it with seed 5901, in a group of two regions whose stores were unmounted for moments while `restore --yes` ran. The command exited 0.
One region's shards began empty, with no store, no names and no revocations, and `status` said `healthy`. The command then said to delete the old group's folder, which had the only copy of those reports.

Servers call a store unavailable if it lacks the group's marker, and never call its objects missing. `restore` does not look for the marker. So a store that is away when the backups are listed
has "no backup", and one that goes away during the copying "lacks objects". It asks before it goes on in either case, but `--yes` answers for it, and the question blames the wrong thing.

No fix has been tried. `restore` should check each store for the old group's marker after it has listed the backups, and again before it calls an object missing.

`restore_takes_an_unmounted_store_for_empty.py` shows both cases, and is expected to fail. It breaks promises P131 and P143.
