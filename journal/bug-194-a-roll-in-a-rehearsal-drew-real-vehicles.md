# Bug 194: a roll in a rehearsal drew real vehicles

Status: fixed.

Found by a tester of the root key's commands.

An operator ran `root roll` in a rehearsal in place. A real van that reached the spare machines had its report acknowledged there, and the real group could not serve it afterwards, since it had moved to the next root.

The rule of bug 129 looked only at what the folder's root had signed, which after a roll is nothing. But no way of signing the new series would have been enough. The record of a rollover is itself a key that vehicles follow,
and whoever has a spare machine could offer it to them. So spare machines must not have it before the real group has.

- `roll` now asks before it changes anything, if the group is a rehearsal. If the folder made that rehearsal, it then changes only the folder. That much must stay possible, since a rehearsal may have to take the place of a group that has had a roll.
- If only the group says that it is a rehearsal, the operator's answer decides. A thief with the root key could have the real group say so.
- `restore --in-place --rehearse` refuses a folder with a roll, unless the folder, the copies or the backups show that a group has followed it.

The cost is that a roll cannot be rehearsed in place.

`commands/roll_in_a_rehearsal.py`, in `testing/reproductions`, shows it.
