# Bug 1020: a stale server refused a real cursor or shard for good

Status: fixed. Found by reading for more cases of [bug 803](bug-803-a-stale-server-denied-a-van-to-a-workshop.md).

| A server that had missed | Gave | To |
|---|---|---|
| A new site | 400 | That site's cursor in the feed of commands |
| A split | 404 | `GET /v1/feed?shard=CHILD` |

Each now gets 503. `answers/every_call_in_a_bad_state.py` shows the first, with `missed-a-site`. The second has no test.
