# Bug 46: `restore --in-place` told readers to go on from too late a time

Status: fixed. Found by the review of 7bb62ac.

A reader that went on from the time that the command printed got 72 of the 1,488 reports that were saved after the restore, and no error.

The command read its clock as it ended, some seconds after it had let vehicles in.

It now prints a time from while the group was shut: the earlier of the group's own date and the operator's. It costs nothing.

`restore_tells_readers_to_skip_reports.py` shows it. Its reader then got 972 of 972.
