# Bug 4064: a roll was too large for its route, and left the folder useless

Status: fixed. Found by a tester of the operator's tools.

With 1,450 credentials on record, `root roll` changed the folder and was then answered 413, at every repeat. The folder refused other commands until the group followed, so a stolen root could not be replaced.

The order has every record twice, and its route took 1 MiB. Nothing tied any route's limit to how large a directory may be. Bugs [4066](bug-4066-a-large-restored-group-could-not-bootstrap.md) and [4067](bug-4067-a-large-region-could-not-be-given-up.md) had the same cause, and so had bug 4248, in which `credential publish` failed with 3,000 records. `recover` would have failed next.

- The four routes that carry a layout, the statements or something of every shard take 48 MiB. Only an admin's body is read that far.
- `/v1/credentials` stays at 1 MiB, since any key may call it, and a long list would hold up the loop. The client sends a list in parts.
- The root records no new name beyond 8 MiB, but for the few that a roll may need.
- `root roll`, `rekey --fresh`, `recover` and `unsafe-recover` check the size before they change the folder, and name any server whose release would refuse it.
- If a thief has signed more than an order can hold, `root roll --stolen` keeps only the names that the folder has. That path has no test.

A folder that is stuck goes on once the servers run this release. That needs no finalisation, which such a folder could not sign. We did not send a digest in the place of `surveyed`, since the server must know what was surveyed to tell whether it includes its own records.

A server checks every signature of a roll in its loop. How long that holds it up with 20,000 records was not measured.

`every_order_for_the_largest_group_reaches_the_server` builds each order for 32,768 shards, 4,096 servers and a full list, and sends it through the real route.
