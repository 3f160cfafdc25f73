# Bug 823: a second `root roll` by the guide locked everyone out

Status: fixed. Found by a tester of operators' tools.

A server reads `root.pem` only as it starts, and the guide copied that file only after the last restart. So running servers never trusted the next successor. The next roll exited 0, and the admin's key was then replaced by one
that every server refused. Tests had missed it, since their servers ran from the authority's own folders.

The guide and `credential issue server` now have `root.pem` copied with the key. `root roll` also tries a certificate of the successor at each server before it changes anything, and names those that refuse it.
That covers groups that followed the old guide, and servers of earlier releases, which reloading the file in the server would not have.

The case is `commands/second_root_roll_by_the_guide_locks_everyone_out.py`, by the new guide and, with `--late`, by the old.
