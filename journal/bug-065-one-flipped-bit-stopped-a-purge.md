# Bug 65: one flipped bit stopped a purge, and nothing named the object

Status: fixed. Found by the review of 7bb62ac.

A purge stuck on a damaged object for good, held up every later segment, and left nothing for `unsafe-recover --history` to give up.

The transfer reported the damage only as text, so the leader did not record it. The leader also worked on one segment until it was done.

The transfer now reports the object as damaged, so `status` names it and it can be put back or given up. A segment that keeps failing no longer takes
the place of another, and a sweep goes on past an object that it cannot delete. `erase --now` prints what it is held up by.

`purge_sticks_on_unnamed_damage.py` shows it.
