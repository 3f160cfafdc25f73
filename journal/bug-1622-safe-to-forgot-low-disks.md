# Bug 1622: `safe-to stop` forgot two low disks under a new leader

Status: fixed. Found by a tester of bug 807's fix.

A new leader of the control group has no check-ins for a second. `safe-to` counted a voter that had not checked in as one with room. So `--wait --spare 0` said yes beside two low disks, and the stop ended all acks.

A live voter that has not checked in now makes the answer "cannot tell". The cost is that `--spare 0` says no while the control group is down, as the default already did.

The test is `it_is_not_safe_to_stop_a_server_beside_two_that_have_yet_to_check_in_with_a_new_leader`.
