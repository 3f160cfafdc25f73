# Bug 1131: a rival that had replaced its root served on

Status: fixed. Found by a tester of bug 885's fix.

A group was restored twice. The first was bootstrapped and replaced its root. The second's `bootstrap --yes` said that it would stop the first, but both went on acknowledging.

The note `restored` was signed by the root that the first had replaced. Heeding it would let the thief of a replaced key stop a group.
So `bootstrap` now refuses if a rival's key is from a later root. It says to stop that group's servers and move its folder out of the store.

That missed a roll which no backup showed yet, as in a pause of the archive. Now `root roll` leaves an empty object `root-N` in the store, and then looks for the note `restored`.
`bootstrap` leaves that note, and then looks for the object. So whatever their order, one of the two refuses.

The case is `histories/rival_with_a_new_root_is_not_stopped.py`, plain and `paused`.
