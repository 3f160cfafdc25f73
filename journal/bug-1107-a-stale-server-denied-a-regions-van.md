# Bug 1107: a stale server gave a region's reader 403 for its own van

Status: fixed. Found by a tester of readers' clients.

A server that had missed a new site did not know its region, and took that for another's.

Such a query now goes on to the core, which asks no shard that it does not list. The reader gets 503, or 404 once the control group has said that there is no such prefix.

`a_session_of_a_root_that_is_not_listed_is_left_to_the_group_to_refuse` shows it.
