# Splitting a shard

## The problem

Shards were fixed at `init`, and a session id's top 16 bits were its shard. A group that grew from 6 servers to 30 still had 6 shards, and six of its
servers held nothing. Vehicles keep their ids for life, so a shard had to divide without their noticing.

This entry was written from the code and its commits, after the notes of the design were lost. Only the option that won was built, so the others have reasons
and no figures. [The model of splits](the-model-of-splits.md) has the rules that were found wrong, and [the architecture](../docs/architecture.md#splits) has the steps.

## The options

| Question | Not taken | Taken |
|---|---|---|
| What becomes of history? | The children share the parent's segments. But parity spans all three parts, each file names its shard, and one manifest decides every deletion. Or history is divided, which rewrites all of it | The parent closes and keeps it, as a shard of Kinesis or a segment of Pravega does. The children start empty (`3c77795`) |
| Which sessions go to which child? | Ranges of ids, as the design had it. A segment's parts are ranges too, so a child would have stored 2.3 copies unless every part's bounds came from its shard's range | The low bits of the id, as in extendible hashing. Parts go by the high bits, so they need no change (`65672a1`) |
| Who decides where a session is? | The directory. It may be stale, lose entries in an unsafe recovery, or be forged by a stolen server | The shards' own logs. `Close` names each child's log, and only that log is given the sessions. The directory follows, and only routes |
| Who grants nonces? | Every shard, as the design had it. A nonce has two bytes for the granting shard, and ids that are never used again need more | Only roots, closed or not. No byte on the wire changed |
| How short is the pause? | Copying a snapshot before the close, which the design kept in reserve | Both children's logs are running, and their leaders are asking, before the parent closes. It then redirects receivers itself, so no ack waits for the control group |
| How does a reader go on? | Cursors that span shards | A closed shard's feed ends by naming its children's cursors. A query starts at the open shard, which alone knows the count, and goes up to the ancestor that has the reports (`14079ed`) |

A shard's id is 10,000 × a serial number + its prefix, so its last four digits name its root. Each series has serial numbers of its own, so an id that lost or forged
entries may have used never comes again.

The price is a nearly idle Raft group for each split, for ever. Shards do not merge.

## What it measures

One run of `wrenfield up --sites 5 --servers-per-site 1 --vehicles 10000`, in a development build on tmpfs, on a machine that was busy with compilers. Shard 0 had 2,000 vehicles, each
making a report a second. It was split seven times, to a depth of three, with 20 s of reports and a `compact` after each level. Room is the bytes of Parquet and parity over those of Parquet alone.

| Depth | Shards | Vehicles in each | Room, in copies |
|---|---|---|---|
| 0 | The five roots | 2,000 | 1.68 to 1.70 |
| 1 | 2 | About 1,000 | 1.69 |
| 2 | 4 | About 500 | 1.68 to 1.73 |
| 3 | 8 | 227 to 269 | 1.73 to 1.80 |

The whole group went from 1.691 copies to 1.695. The small shards take more because parity is as large as the largest part, and a few hundred vehicles do not fall evenly into three.
A closed shard's files did not change in size as its descendants split. Each `wrenfield split` took 1.4 to 1.6 s. From the first split on, no vehicle made a handshake, and the worst second's
p99 was 111 ms, over all 10,000 vehicles. The pause of a shard with tens of thousands of sessions, or across a narrow link, has not been measured.

## What `recover` got wrong

A thief can have a parent close to a child that does not exist, so `recover` replaces a child that can never open (`0420ead`). That is the one place where anything overrules a `Close`, and
three faults lay there (`594543a`). The model saw none of them, since its `recover` sees every replica at one instant, and runs once.

| Fault | What happened in simulation | The rule now |
|---|---|---|
| Servers answer at different moments, and a whole split can pass between two answers | `recover` saw the `Close` and no child, and replaced one that was saving reports. A vehicle went back from 29 reports to 17 | It asks twice. A child is false only if the first round's `Close` names it, and both rounds together find too little of it |
| A child with three servers removed looked like one that never ran | It was replaced without a word, though those three may have acknowledged reports | It is left to `unsafe-recover`, which asks first |
| A second `recover` had its answers before the first one's replacement opened | It listed another replacement, which the parent would never close to, and so it never finished | A parent's `Close` overrules each listed child that has not opened, and leaves its sibling alone. What one `recover` abandons stays abandoned |

A simpler rule was considered: replace a child only if no server has any of its log. But a thief can have three of a child's five replicas deleted before it opens, and the only cure would then be an unsafe
recovery of three sound servers, for each such child. So three *wiped* disks still look like a theft, and `recover` now names each child that it replaces.

One more hole was closed beside these. A replica refused an `Open` entry until its directory showed its shard ready, but took a peer's checkpoint that held one (`596fd5d`).
