# Bug 4265: after its last page is lost, `send` saves delivered lines again

Status: open. Found by a tester of the fix of [bug 4027](bug-4027-send-exited-0-after-its-newest-lines-were-lost.md). Nothing is lost, and `send` warns.

The group had all 100 lines when the outbox lost its last page, which had the last six and the record of their release. The guide's loop then saved all 100 again.
The group's position matches nothing that the outbox still has, so the vehicle is renumbered and sends its 94 again, as in 0.4.0. The repeat takes the other six again, since it cannot know that they were saved.

`send` no longer says that the group never got them. No fix has been tried. One would take the missing lines again before the vehicle first speaks, so that its hash could match the group's.
That must hold back delivery until the input has been read, and works only if the very next run is the repeat.

`saved/send_saves_delivered_lines_again.py` is expected to fail.
