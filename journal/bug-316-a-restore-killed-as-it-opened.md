# Bug 316: a restore that was killed in its last step left the group open

Status: fixed. Found by a tester of the operator's commands.

The guide said that an interrupted `restore --in-place` leaves the group shut. One that was killed in its last step left it open, and had not said where readers should go on.

The guide was wrong. The last step gives the servers a series, which they spread by themselves, and no command can open a group and exit in one instant. Every revocation and erasure has been repeated by then, so it is safe to open.

The command now says when that step begins, and gives its advice to readers first. The guide says what an interruption leaves on each side of that line. No format changes.

`histories/restore_killed_as_it_opens.py` kills it there. It also checks that a van can enrol and report, and that a repeat loses nothing.
