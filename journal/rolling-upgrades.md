# Rolling upgrades

**Problem.** Every change of format had stranded every group before it. Most formats are positional postcard, derived from live structs, behind an exact
check of a version. Three things made that hard to loosen.

- Signatures, backups' tags and gossip's digest are worked out over a re-encoding, so one more field voids them all.
- One unknown message drops its whole frame, heartbeats included.
- `470dfff1` is released as it is. It announces no capabilities, and skips nothing that it does not know.

## The design

There is one group version, as in CockroachDB. The other options were judged by reasoning, and none was built.

| Option | Outcome |
|---|---|
| Each pair of peers agrees on a version | An entry or a checkpoint outlives the connection, and reaches servers that were no party to it. It does not say when going back ends |
| A self-describing encoding | The old release cannot read it, so it needs the gate anyway |
| A frozen copy of each type, with conversions | A change to one leaf copies every type above it |
| **Fields marked `since_v2`, and each container in the earliest version that has room for its value** | Chosen. An old value encodes as its old bytes, so signatures hold, and storage need not know the group's version. It costs a thread-local, since serde passes no context down |

- **The root signs a finalisation.** It ends the way back, so neither a stolen server nor an admin's credentials may raise the version. It spreads by gossip, without a quorum.
- **Each server must say for itself which release it runs.** A server that is down holds the upgrade up until it is started or removed.
- **Each shard switches at a log entry,** so its replicas change at the same index.
- **The name of the disk's mark changes.** That is the first thing that `470dfff1` reads, so it is refused before it writes anything.

A follower may log its shard's switch just before it renames its mark. By its code, the old binary would start on that disk and stop at that entry.
So `upgrade --finalise` succeeds only when every disk is marked, and otherwise says to take no server back.

## How it is tested

| Way | Sees | Misses |
|---|---|---|
| Golden bytes | A field that is added unmarked, moved or retyped | A new variant that is not marked |
| Storms that begin on version 1 | A marked value that is encoded before the gate, on any path that a storm reaches. A new kind of frame, message or entry | Unmarked variants further in, and whatever the old code would decide otherwise |
| The recorder, with real old servers | All of those, on the paths that a few minutes reach | Rare orders of events |

The simulation does not link the old server, since it could then be built only with git's history. Nor does it search disks and stores for new formats.
Every container enters a version's scope, so one assertion there covers those that are yet to be written, and its backtrace names the culprit.

The first 66 such storms passed, with 174 rollbacks, and 52 finalisations amid faults. Two mistakes were then made on purpose.

| Mistake | Storm 6 | The recorder |
|---|---|---|
| Shards switch without waiting for the gate | Failed | Not run |
| One message in 1,000 is in a new kind of section | Failed | Failed, but only on the old servers' `bad_frame` counters. Retries hid it from every client |

## Under load

`workloads/upgrade.toml` is `fleet.toml`, with 2,000,000 vehicles and 400,000 reports a second, while its 15 servers are upgraded by the guide's commands.
The aim was no handshake, and no second with a p99 over 500 ms. These are release builds of `470dfff1` and `68d3b43e`, on 32 cores of an AMD EPYC that ran nothing else.

| Run | Handshakes | Worst second's p99, at the first restart | Worst from the second restart on | Worst of 5 s from finalising | p99 of the whole upgrade | Packets told to retry |
|---|---|---|---|---|---|---|
| 1 | 0 | **2,425 ms** | 216 ms | 58 ms | 68 ms | 112,765 |
| 2 | 0 | 397 ms | 274 ms | 33 ms | 45 ms | 0 |
| 3 | 0 | 457 ms | 270 ms | 32 ms | 47 ms | 0 |

Every check held. The roll took 111 to 112 s, which is about as the file staggers it, and finalising took 0.4 s.

**One run of three missed the aim,** in two seconds. The first server is in the site that takes 40% of the load, so its two neighbours go from 53,000 reports a second to
80,000, and all its peers run the old release. That is the likely cause, but it was not shown: no run restarted that server without upgrading it.

At a fortieth of the load, on a crowded machine, the worst second was 209 ms.

## Wrong guesses

- **The fixture's group stayed degraded, and shifted clocks were blamed.** `status` was right. A purge was waiting for the folder of the group that it had been restored from. The test now follows that advice.
- **The sink never delivered what was expected, and clocks were blamed again.** The fixture's feed had been read through a pipe, which moves no cursor. So the test of cursors passed and showed nothing,
  and the sink was expected to repeat all 151 reports, where 24 were new. The script that makes the fixture now asserts that count.
- **The recorder's first run found erased bytes in a log,** with no release to blame. A drain had moved a shard off a server, and its cancellation moved it back just as a purge ended.
  That server wiped its log 1.6 s later. The fix of [bug 377](bug-377-a-former-holders-log-outlasted-a-purge.md) covers it.
