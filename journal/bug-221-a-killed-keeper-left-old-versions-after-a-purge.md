# Bug 221: a killed keeper left old versions in the table's log after a purge

Status: fixed. Found by `examples/table/check`, which failed once in CI and then once in 22 runs.

The guide says that when a purge ends, the keeper deletes every earlier version at once. After `erase --now` had ended, commits from before the erasure were still
in `_delta_log`. They hold no reports, but they name the purged objects with their ranges of sessions and times, and they stayed for up to twice `--keep`.

A keeper deletes versions oldest first. If it was killed part of the way, the next keeper began to read at the first checkpoint after the gap.
So it let go of the earlier versions' objects, which ended the purge, and it knew of no purge that needed the rest of those versions gone.

Now a keeper that reads the log deletes whatever comes before the version at which it began, before it lets go of anything.

`a_keeper_that_is_killed_at_any_request_leaves_a_log_that_the_next_can_go_on_with`, in `table/src/delta/log.rs`, now checks for such commits after a kill at each request.
It fails without the fix. The check that found the bug is unchanged.
