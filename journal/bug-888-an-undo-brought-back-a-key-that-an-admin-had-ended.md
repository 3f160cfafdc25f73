# Bug 888: an undo brought back a key that an admin had ended

Status: fixed. Found by a tester of fleets' tools.

A workshop's replacement was undone, and an admin then gave that tracker's key again. When a later replacement was undone, the van got the key from before both.
The undo followed every undone record by its key alone. Undoing a replacement that was not current could do the same.

An undo now changes a key only if its replacement is the current one. It passes over an earlier undone record only if workshops' work explains the count of replaced keys in between.
Asking for adjacent counts would have been wrong, since a key also comes back when a later replacement is undone. Where an admin's key could be mistaken for that, it counts more than once.

The test is `undoing_a_replacement_stops_at_a_key_that_an_admin_gave_again`.
