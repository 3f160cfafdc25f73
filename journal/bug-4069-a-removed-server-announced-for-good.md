# Bug 4069: a removed server announced its last resort for good

Status: fixed. Found by a tester of the operator's tools.

A server was removed while it was down, and the others were given the new `revoked.txt`. When it booted, its announcer kept the route of last resort beside five healthy servers.

An announcer learns of its removal from a peer's 403. A peer that had the key in `revoked.txt` closed the connection with no answer, and so counted as silent. It now answers one call with 403, within the share of connections that all ended keys have between them.

`a_key_in_the_servers_own_list_of_revocations_is_told_so` shows it.
