# Bug 210: a folder that had missed two rolls could not restore the archive

Status: fixed.

Found by a tester of the fixes of bugs 193 to 198.

Every disk was lost, and the only copy of the authority's folder was from before two rolls. The guide says to repeat each in turn. The second asked for `root retire` first, which needs the group,
and `restore` refused backups from a root that the folder lacked. There was no way on.

A roll needs a record that the root before last was retired, and only a live group could give the folder one. Now, if the group is out of reach and `--next` names a key that exists, `roll` asks whether it
repeats a roll that the group has had. If so, it notes the retirement, which that roll must have followed. It asks because it cannot tell a lost group from one that is only out of reach.

`commands/folder_that_missed_two_rolls_restores.py`, in `testing/reproductions`, shows it.
