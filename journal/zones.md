# Zones, and which sites a log's voters are in

Voters were in the five nearest sites. In `workloads/region-lost.toml`, three dark neighbours of ten were home to 33% of the vehicles, and stopped 67%.
[The guide](../docs/zones.md) has today's rules.

## The options

From `cargo run --release -p wrenfield-directory --example spreads`. Each cell has the most shards that any three neighbours stop, then those whose home is up,
and then the mean distance of the third nearest voter, in sites. The bytes are from one calm drill each: that workload's ten sites and 5,000 reports a second, with default payloads.

| Spread | Row of 7 | Row of 10 | Map of 10 | Row of 60 | Bytes between sites, a report |
|---|---|---|---|---|---|
| `nearest` | 100%, 57%; 1.3 | 50%, 20%; 1.2 | 50%, 20%; 1.0 | 8%, 3%; 1.0 | 670 |
| `quick` | 28%, 0; 1.3 | 20%, 0; 1.2 | 20%, 0; 1.0 | 3%, 0; 1.0 | 669 |
| **`wide`** | **0**, 0; 2.3 | **0**, 0; 2.3 | **0**, 0; 1.3 | **0**, 0; 2.0 | 676 |
| `paired` | 42%, 0; 1.0 | 30%, 0; 1.0 | 30%, 0; 0.9 | 5%, 0; 1.0 | 506 |

`wide` won because it stops nobody. By that workload's round trips it should add about 9 ms to a commit. **The calm waits were not measured:** those drills ran on a starved machine.
`paired` is 2+1+1+1. With no relay inside a site, 2+2+1 would send as many bytes and survive less, so it was not built.

## Keeping sites from being crowded

By distance alone, the site at a zone's edge follows every shard of the next zone. These are from the planner's test that grows five servers to a thousand.

| A site is crowded at | Splits | Moves | Busiest server over the mean |
|---|---|---|---|
| 1.4 times the mean count of replicas | 689 | 1,639 | 2.01 |
| The same, of open replicas | 1,164 | 2,314 | 2.01 |
| 7 shares a server, where a split leaves shares as they were | 635 | 185 | 2.01 |
| 6 shares | 635 | 208 | 1.79 |
| **That, and a server at 3/2 of the group's mean counts as standing out** | 635 | 260 | **1.56** |

In the second row one site ended with 566 shards. We think that each split pushed replicas into sites that had too few, which asked for another.

## Placement was not enough

In simulation, with routes that take 1 s, the longest wait should be 3 s. Each fix was made on top of the last.

| Longest wait | Cause | Fix |
|---|---|---|
| 5.5 s | A zone that is cut off still hears itself, so it stayed in the routes | A server leaves them when the sites that it hears hold no majority of its shards |
| 3.7 s | Probably, servers that had never asked a shard tried its dark voters in turn | A leader whose home is silent tells every server |
| 3.8 s | One late answer made a receiver leave the new leader, for the dark voters | It tries the voters furthest from home first |
| 3.4 s | The old leader's last pings under its lease brought its site back into the routes | Pings count only once leases have ended |

For the last we first blamed sites with too few vehicles to notice. Mending that gained nothing. Now a power cut costs at most 1.6 s, and a cut link 2.5 s.
One run of `workloads/zone-lost.toml` on real processes, before the last two fixes and on a crowded machine, had a worst second of 3.03 s.

## Upgrades

Ten real servers went from 470dfff1 to this release under load. Looking every 5 s, we saw no move until the upgrade was finalised. Some 50 s later the group
would survive any three neighbours. The worst second's p99 was 187 ms. Its shards had almost no history to copy.

## A large group

A plan repairs every log, and seeks improvements for 128. For 1,000 servers and 5,000 shards, that took 12 ms at the median. Tables by number made it 7, and 14 at most.
Both are from a crowded machine, and leave out disks' reports and the sending of rates. It stays on the loop, since a plan made elsewhere may be stale when it arrives.

## Following vehicles

The count towards a new home was in one leader's memory, and one contrary sample restarted it. It is now kept as spans, which the other voters hand to each new leader.

Offered load is not measured, since retries would inflate it. A shard splits if its vehicles stay behind for a window while most of its site's shards keep up.
