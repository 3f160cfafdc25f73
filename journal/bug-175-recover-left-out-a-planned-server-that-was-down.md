# Bug 175: `recover` left out a server of a given plan for being down

Status: fixed.

Found by review of the commands that use the root key.

A provisioner's server held no replica yet, and was down. `recover` left it out of the group, though it had been given the plan that added it. That rule is for servers that a thief may have made up.

A server that a given plan has added, and that a directory lists, must now answer or be named as stolen, like any that is on record. One that only a directory lists, that is silent and that holds nothing is still left out and named,
since nothing tells it from a thief's invention. `add --resume` takes it back.

`recover_does_not_leave_out_a_server_of_a_plan_that_it_is_given_for_being_down`, in `tests/processes/stale_folders.rs`, shows it.
