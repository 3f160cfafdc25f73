# Bug 147: `root roll` did not tell a group that was only waiting for its store

Status: fixed.

After a blackout, with the archive out of reach, `root roll` said that the group was waiting for `restore --in-place`, and exited 0. When the store came back, the group went on under the old root.
It was found when the storms began to check news of a rollback ([bug 110](bug-110-the-storms-could-not-see-some-faults.md)).

The fix of bug 40 has a shard say that it cannot yet tell whether it has been rolled back. The command took that for a rollback.

It now fails in that case, and says to follow `status` and run it again. `roll_while_the_store_is_away.py` was broken before the fix, and holds after it.
