# Bug 238: a follower's first run missed a site, and then ignored `--since` for it

Status: fixed. Found by a tester of the clients.

A first `feed --follow --since T` asked a server that had missed a new site. It gave that site's reports from the very start, or stopped with "expired unread" though it had missed none.

A follower took its roots from any server's directory, since it finds the others as it goes. But it takes those for roots that came after its first run, and reads all of them. The sink did the same.

A run with no cursors now begins from a list of roots that the group has confirmed, as `export` does. So a first run waits while both the control group and some root are down. Later runs do not.

The same server answered `GET /v1/feed?shard=N` with 404. It now asks for the roots before it denies a shard.

`answers/first_follower_misses_a_site.py` shows both. The sink's change has no test of its own.
