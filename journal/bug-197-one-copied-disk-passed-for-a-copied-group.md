# Bug 197: one copied disk passed for a copied group

Status: fixed.

Found by a tester of the root key's commands.

After a blackout one data directory had been moved with `cp`, and another server was late. `root roll` said that a restore would tell the group, and exited 0. The late server started, and the group went on under the old root.
Meanwhile `status` advised `restore --in-place`, though only that server was needed.

A server on a copy says so until it has learned the time, and both commands took one such sign for the whole group's. A copy counts as empty, so a restore is certain only once some log has too many empty replicas. Both now use that one rule.
Short of it, `status` says to start the other servers. `root roll` waits for either outcome, and if it still sees the copy after 10 s it fails, and says to run it again.

`commands/roll_with_one_copied_disk.py`, in `testing/reproductions`, shows it.
