# Bug 195: a refused admin skipped the checks of the root

Status: fixed.

Found by a tester of the root key's commands.

The guide replaces the admin just after a roll, so the group refuses the admin in any earlier copy of the whole folder. `credential issue`, `enroll` and `root roll` took that for a group that is out of reach, and skipped the checks
of bugs 164 and 167. They made keys that the group refused, wrote over one that worked, and named a second successor.

To stop at a refusal would have been no cure. A thief may have replaced the admin, and with the root key lost no other can be issued before the roll. So these commands now certify a reader with a random name, with the root key or
the successor that they were given, and read the directory as that. Its key is on no record, and is deleted from the authority's folder as soon as it has been read. If the group refuses that too, the root has been retired, and the command stops and names `root roll`.
A refusal is a 403, or an alert in the TLS handshake from a server that has restarted since the retirement.

As first written, the fix left a folder that had missed two rolls with no way on: it could issue no admin, and needed one to learn of the second roll. `roll` now learns of that from its first look.

A folder that is so old that it knows no root of the servers' certificates cannot tell them from another group's. It went on taking the group to be out of reach, which was [bug 213](bug-213-a-very-old-folder-takes-the-group-to-be-out-of-reach.md).

`commands/retired_folder_with_a_refused_admin.py` and `commands/backup_with_a_refused_admin_repeats_a_roll.py`, in `testing/reproductions`, show it. They also take each step that the errors name.
