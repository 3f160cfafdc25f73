# Bug 827: `remove --site` removed a server whose drain was cancelled

Status: fixed. Found by a tester of untried leads.

`drain 8 --cancel` exited 0 while `remove --site` was waiting for server 7. When the turn of server 8 came, `remove` asked for its drain again, and removed it for good. `drain --site` undid a cancel in the same way.

Both now begin every drain once, and then only watch. They fail as soon as any of the site's drains is cancelled.

The case is `commands/cancelled_drain_does_not_stop_the_removal_of_a_site.py`.
