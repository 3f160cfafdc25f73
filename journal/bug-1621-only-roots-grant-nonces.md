# Bug 1621: a server that restarted got no nonces while every root was down

Status: fixed. Found by a tester of the core.

A range of nonces was a prefix and a grant's number, so only the prefix's first shard could grant one. If three servers of every such shard were down, a server that restarted acknowledged nothing, even for a split shard that still had a quorum.

**Fix.** Any shard that has opened now grants, from the counter that its log already had. A server asks children too once the roots have given it nothing for a second.
No root's prefix has its top bit set, which leaves half of all ranges unused. A child's range sets that bit, and then spells out the child's prefix, the series and number in its id, its count of unsafe recoveries, and the grant (`directory/src/grants.rs`).
So it rests on rules that were already there: an id is never used again, only one log with an id can open, and a log that may have lost entries skips to the next count.

No entry, message or file has changed, so it needs no gate. An earlier release's follower applies the entry as it does a root's, and its leader ignores the call. Vehicles never look inside a nonce.

| Option | Outcome |
|---|---|
| A parent gives each child a block of its numbers | Not built. It needs a new format, and each unsafe recovery would have to skip those blocks too |
| Name a child's ranges by its share of the sessions, which is shorter than its id | The model granted a range twice, once an unsafe recovery had lost a split and the parent split again (`RangesGoByBuckets`) |
| A running server lends part of its range | Not built. After a power cut nobody has one |
| **Spell out the id, each number after its length** | Chosen |

**Room.** An early child of a small group has 16 million ranges, like a root. The 60th child of prefix 479, made after 100 fresh rekeys, has 4,096. One that has no room left grants nothing, as before, and others are asked.

**Tests.** In the model of splits, every log now grants, through lost entries, lost directories and a thief's second log with one id. It finds a repeat with each of three new planted flaws, and none without. That took it from 10.5 to 24 million states.
A unit test reads the shard and grant back from each range at the edges of the code. `a_server_that_restarts_gets_nonces_though_only_a_child_has_a_quorum` failed without the fix.
