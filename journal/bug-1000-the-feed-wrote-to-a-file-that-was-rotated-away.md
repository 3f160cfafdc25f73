# Bug 1000: `feed >> FILE` lost reports once the file was rotated away

Status: fixed. Found by a tester of clients.

The feed synced the file that the shell had opened, and moved its cursors, even after that file had been moved or deleted.
It now learns the file's path as it starts, and shares `RotatedFile` with the bridge (bug 842). Lines count only if the path still names their file after the sync. Otherwise they are written to a new file there.
That holds up to 64 MiB of unsynced lines in memory. A file whose path the feed cannot see at the start is not watched, and `copytruncate` still loses lines. No writer can mend that, since logrotate deletes what came after its copy, and never says how much it copied.
The tests are `a_follower_whose_file_is_rotated_away_goes_on_in_a_new_one` and `lines_whose_file_is_deleted_before_they_are_synced_are_written_again`.
