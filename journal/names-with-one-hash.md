# Names with one hash

**Problem.** A session id has 48 bits of its name's hash. Among 25 million names, 1.1 pairs are expected to share those, and the second of a pair was refused. `van-4275327` and `van-20624869` are such a pair.

| Option | Why not, or why |
|---|---|
| Longer ids | Every packet, ticket, segment and certificate has the id |
| Put the second under another prefix | A region may have only one, and the vehicle's reports would live far from it |
| A second, independent hash | It lands in another shard, so every look-up that misses and every registration would call twice as many shards |
| **Four choices that differ in bits 24 and 25** | No split goes by those bits, so one shard has all four, and the calls stay as they were. Five of 25 million names share a set of four with a chance of about 10^-20 |

The ledger takes the first choice that it does not list. If the group has given that to another name, its check says `HashTaken`, and `enroll` signs again with the next.

**What else had leant on "one hash, one name".**

- A registration's check looked only at ids. It now has the names too, or two enrollers could race for one name at two choices. A leader also remembers the names that it has drafted and not yet applied.
- A look-up stopped waiting for a silent shard once any registered vehicle had the hash. That vehicle may now be the other of a pair, and the answer would have been "no such vehicle". So a look-up carries 64 more bits of the hash.
- A checkpoint stores names without ids. A later choice is marked on its line. To work it out while writing would hash every name at every fold.

**Left.** A vehicle at a later choice that has never been registered is found by name only where its ledger is. Two ledgers that are both away from the group can still [give out one id](bug-1576-two-ledgers-give-out-one-id.md), but neither vehicle is served until `register` has chosen one.
