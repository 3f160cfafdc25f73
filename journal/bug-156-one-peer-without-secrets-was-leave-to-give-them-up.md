# Bug 156: one peer without the group's secrets was leave to give them up

Status: fixed.

Found by review of the fix of bug 133.

After a blackout, no server can read its `directory` file. An operator moves one server's away, as the error says, and that server starts. Its logs are intact, so the others took its answer as leave, and
set theirs aside. Only those files have the group's secrets.

A peer's intact log does not show that it has the secrets. It may have lost that very file, or have been away during a fresh rekey. The file is now given up only once three peers answer that they are in service and intact.

The cost is that with fewer than three such peers, the server stays out until the disk is mended or an operator moves the file away. An operator who moves three servers' files away still lets the rest
set theirs aside, as `directory.damaged`.

The test is `a_server_whose_directory_was_moved_away_is_no_leave_for_the_rest_to_give_up_theirs` in `simulation/tests/damage.rs`, which failed without the fix.
