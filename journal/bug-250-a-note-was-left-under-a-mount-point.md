# Bug 250: `archive set` left its note under a mount point

Status: fixed.

Found by a tester of the operator's tools.

A group that moves its archive leaves a note in the old store, so that no restore takes the backups there for the latest. If that store's folder was not mounted, the note was written to the bare mount point and the command said nothing. Once the store was back, it had no note, and the operator had no reason to distrust it.

The server wrote the note without looking for the group's marker. It now looks first, so the command gives the warning that it gives for any store out of reach: never to restore from there.

`note_left_under_a_mount_point.py` shows it.
