# Bug 324: disks that were a little short of room waited for each other

Status: fixed. Found by the simulation, once another fix had changed its timing.

Three of five disks had between five and six reserves free, and a segment stayed unrepaired while nothing else changed. One of those servers had none of it, and the others kept whole copies.

Whole copies go only when every holder has its piece. Below six reserves a server rebuilt a piece only if it had a whole copy of that same segment. So the room that
would have let it go on could itself be taken by copies that were waiting for another such server.

A piece of a segment that has no durable mark yet is now rebuilt down to 4.5 reserves, unless a holder is absent. That is still clear of the four at which a disk is low.

`disks_that_five_copies_have_filled_go_back_to_coded`, in the simulation's `full_disks.rs`, fails without the fix.
