# A relay: a far site with two voters is sent each append once

## The problem

With fewer than five sites, some site has two of a shard's voters, and the leader sent it every entry twice. Three sites take three copies between them where two would do, or four if the leader is alone in its own.

## The design

The leader marks an append as being for two. The first voter passes it on within the site, by the message that already took Raft round a broken link. The second answers the leader itself, and is sent its own heartbeats and
promised frames. So nothing changes in who counts or in how a leader is missed, and to Raft a relay that fails is a lost append. The model already lets any follower miss any entry.

| Option | Result |
|---|---|
| Always relay | Not built. With another voter down, one server's failure would stop commits |
| The relay gathers both acks | Not built. Acks are small, and one server could then answer for another |
| **Relay while all five have been prompt for 2 s, and the shard is busy** | Built. The other three are a quorum whichever pair fails |
| Place `paired` as two, two and one, so that it has a pair to relay to | Not built. It would send two copies and not three, but the loss of any two sites would stop the shard. [Light voters](light-voters.md) send one |

A relay adds a frame within the site, so a shard must take 128 KiB a second before it is used. A first version let a relayed append pass for a sign of a broken link, which would have sent the second voter's acks round by a third.

## What it gains and costs

`between-sites` on three sites of two servers sent 265 bytes of IP a report between sites, in one run. That is two copies. Three were measured at 401 with `paired`, before the relay. In the simulation the same group sent 394 bytes of
replication a report, against 501. It gains nothing where every voter has a site of its own, as with `wide` on five sites or more, nor with `paired` on four or more.

| Longest stall in commits, simulated ms, one seed | Without | With |
|---|---|---|
| The leader is killed; loses power | 40; 105 | 40; 95 |
| The relay is killed; loses power | 20; 25 | 20; 20 |
| The fifth voter loses power | 20 | 20 |
| The relay and the leader's neighbour lose power together | 35 | 180 |

So no single failure costs anything, and it is on by default, with no setting. Two servers in different sites that fail within the same 300 ms cost the time in which the leader notices. Its cost in CPU was not measured.
A stolen relay can forge its leader's appends to one voter, as any holder of a log already could.
