# Bug 170: `recover --abandon` could replace a child that was about to open

Status: fixed.

Found by review of `recover`.

`--abandon` hid every unopened replica of a child, however many there were. A child on three or more servers can open and acknowledge reports while the operator is being asked, and the recovery would then replace it.
That loss was reasoned from the code, and has not been seen in a run.

`directory::abandon` now refuses a child that has opened, or whose log is on more than two servers. A second log that a thief has begun under its id does not count, since it cannot open.

`recover_abandons_a_child_only_if_too_few_servers_have_it_to_open`, in the simulation's `splits/recoveries.rs`, checks the refusal, and that a child which is really stuck is still replaced.
