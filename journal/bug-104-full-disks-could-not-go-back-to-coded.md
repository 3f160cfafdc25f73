# Bug 104: full disks could not go back to coded

Status: fixed. Found by the review of 7bb62ac.

A group that had filled its disks with five copies stayed full after `redundancy coded`, which would have freed two thirds of each.

The whole copies can go only once two holders have written parity. A disk that is short of room writes only a piece that will let a whole copy go, and that was allowed only for a segment with no durable mark.

It is now allowed for parity that a change of scheme calls for too. A disk lends such a piece room down to 1.5 reserves, so that even a full one can. While a holder is away, a disk still does not
make itself full for one. A piece that is larger than what its disk can lend waits until others have freed room.

`disks_that_five_copies_have_filled_go_back_to_coded`, in `simulation/tests/full_disks.rs`, shows it with low disks and with a full one.
