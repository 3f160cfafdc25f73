# Bug 343: restarted snapshots hide a lost server

Status: open. Found by review of the fixes of [bug 323](bug-323-the-copies-had-followed-a-lost-server.md) and [bug 340](bug-340-stopping-the-lost-server-got-past-the-refusal.md).

Most servers go back to snapshots, and follow one that has kept its disk of the lost history. The snapshots are then started again. By reading, `restore --in-place` succeeds, and reports that the copy had may be unreadable until every disk is put back again.
By reading, the same can happen if the lost server was booted with the snapshots, and is stopped or emptied before the restore.

We tried two signs, and both are in the command: the lost server's own eras, and the age of the era that the snapshots have joined. Each compares an era with how long a process has run, so a restart ends it.
The disks then say just what those of a sound group say after two blackouts. Nothing that the command can read says in which era the copy was taken.

We did not try having the operator name that era, or having each disk save that it had joined an era late. The second would change the log's format, and every server that misses a cold start does the same.

`known_issue_343_snapshots_that_followed_a_lost_server_are_refused_after_a_restart` shows that the checks pass such disks. `lost_server_is_stopped_before_the_restore.py restarted` tries it with real processes.
That did not show the harm: one run kept every report, for a reason that we did not find, and two were cut off after 85 s before `restore` had returned.
