# Bug 327: `status` blamed right wall clocks after group time had leapt

Status: fixed. Found by the storms, on seed 13002247.

Two eras met, and group time leapt by 6 s. For a second `status` said that six wall clocks were wrong. None was.

It brings each server's last reading up to date by the group time that has passed, so the leap made them seem slow. It now judges no reading that seems 5 s old. A server whose reading really is that old is silent, and is named for that.

`a_leap_of_group_time_makes_no_wall_clock_look_wrong`, in the simulation's `clocks.rs`, fails without the fix.
