# New sites and regions

## The problem

We grew a group from 6 servers in Europe to 30, as a new user would. A vehicle enrolled in New York landed in a Lisbon shard without a word,
and every European shard moved two of its five copies to America. Shards were fixed at `init`, and the planner valued a site of its own for each
replica above distance.

## Regions

A region is a name on a site, and the planner looks only at the sites that share its shard's (77c13c2). Sites that name none make one region
together, so there is a single rule and no special case.

The other choice was a preference, under which repair may cross the border when a region is short of servers. We made it a hard rule, since
those who ask for regions are bound by law and a copy cannot be taken back. The price is that a region of five runs on four copies after a loss.

## A prefix must have one log

A new site needs a new prefix, and so a new root shard. A nonce is (prefix, grant number, counter), and the root's log numbers the grants. Two logs
under one prefix would therefore use nonces twice. These options were weighed on paper, and only the last was built (4d0e27b).

| Who says which log has a prefix | What is wrong with it |
|---|---|
| The control group, as for the children of a split | A stolen server can forge a directory. A forged child gets no sessions from its parent, but a root has no parent to refuse it |
| The root key, with a record in the authority's folder, as for `bootstrap` | An old copy of the folder signs the same prefix again |
| The root key, in two rounds | It needs over two thirds of the servers to be running |

The control group starts the log, which names itself with a random number. The root key *claims* the prefix for that number. It *confirms* the claim
once over two thirds of the servers hold it and none holds a rival, and only a confirmed log serves. Any two such looks share a third of the servers,
so the authority needs no memory.

An attack on paper raised three more worries.

| Worry | Outcome |
|---|---|
| A root that is listed and never started blocks every rekey | A root counts only once it is confirmed, and an unclaimed one is dropped after a minute |
| A server that has not heard of a root finishes a rekey without it | The call says how many roots its caller knows, and a shard that knows more refuses it |
| `revoke --unregistered` misses prefixes that are made later | It did: on real processes, a name that had been blocked saved a report in New York. The directory now lists such names, and each leader revokes them before it judges a packet |

## The story again

We repeated it on real processes on one machine, with 100 vehicles reporting once a second: 6 servers in `eu`, then 24 more, 23 of them in `us`.
No European copy moved, and the New York vehicle went to a New York shard. The `add` that completed the region made three shards in 7 s, and a
later site's took 2 s. We then split New York's shard and removed its six servers, in 2 to 3 s each. The 100, all enrolled in Europe, made no handshake.

| What surprised us | Now |
|---|---|
| `--region US`, beside `us`, made a third region. That was the 24th server | It is refused |
| Repeating `--location` for a site's second server said "two sites are named nyc" | The same description is accepted, and a different one is refused |
| `status` never mentioned regions | It has a line for them |
| A site had to be removed a server at a time, and each would hand replicas to the next | `remove --site` drains them together |
| New York's root stayed in Chicago when New York opened again | A root returns to its site |

## In the storms

Two storms in seven now add and retire sites, and half of those begin a second region. One of the first 40 failed (seed 124). A server that had been paused
while a site was added told a reader that the group "never gave out that cursor", on which a reader gives up. It would likewise have said that the site's
vehicles belong to another group. No server can know that its directory is the latest, so it now asks the control group before it refuses a prefix.

Writing the storms' operator showed that a root for a site with no servers is at once given another home. Each
repeat of the request would then have spent a prefix, so it is refused.

## Left undone

A region cannot be retired or renamed, and a vehicle cannot change region. Each would move reports across a border, which needs its own design.
