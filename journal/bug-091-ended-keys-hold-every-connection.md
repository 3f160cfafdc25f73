# Bug 91: keys that had ended could hold every connection

Status: fixed. Found by the review of 7bb62ac.

After the guide's cure, a thief opened 512 connections with an admin's old key and 16 with a server's, and began a request on each. `health` then failed, and the real admin's `revoke` hung.

Only the loop had the list of credentials, and it judged calls, not connections. Shares went by name, so an old key used its successor's. A request's body could take for ever.

The API's threads now have the list too. Shares go by key. Keys that have ended get one small share between them, and each of their connections is good for one call and 10 s.
A key that ends while it is connected gives its place back at once. A key that is later than the list's has a share of its own, so that it can always publish its record. A body must arrive within 30 s.

`keys_that_end_lose_their_connections_and_keep_out_no_later_key` shows it.
