# Bug 1200: whether `status` showed an empty voter depended on the server that was asked

Status: fixed. Found by a simulated test, when another fix changed its timing.

A shard had no leader, and one of its voters had an empty disk. Two servers' statuses did not say so. `unsafe-recover` goes by that, so through those it would not have said to name that server as lost.

A status took the word of one replica, and a blank replica does not show itself to every holder. It now has every blank voter that any reply names.

`the_control_groups_heir_may_restart_lose_its_disk_or_be_lost_itself` failed on seed 4, and passed with only this change. That depends on timing.
