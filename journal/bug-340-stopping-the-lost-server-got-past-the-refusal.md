# Bug 340: stopping the lost server got past the refusal

Status: fixed. Found by a tester of the fix of [bug 323](bug-323-the-copies-had-followed-a-lost-server.md).

Four of five servers went back to snapshots, and followed the fifth, which ran on. The operator stopped or emptied that one. `restore --in-place` then succeeded, and queries got no answer, even for reports that the copy had.

The only evidence came from the lost server itself.

An era is named by the time at which it began, so its followers have evidence too. The command now refuses if most disks have gone on to an era that began before their processes did (`DiskPast::have_followed_another`).
Only the command changes what it does. `GET /v1/replicas` gives one more number, and nothing more is saved. The cost is that of bug 323: sound snapshots need `--trust-later-disks` if a few began an era before most were up.

It needs the lost era to be at least two seconds older than the processes, and those to be still running in it. The rest is [bug 343](bug-343-restarted-snapshots-hide-a-lost-server.md).

`lost_server_is_stopped_before_the_restore.py` failed without the fix, with `stopped` and with `emptied`.
