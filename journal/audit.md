# The audit

The drill and its checker were written beside the servers, and could share their blind spots. So [`testing/audit/`](../testing/audit) was written
from the brief, the README, `docs/` and `--help` alone, in Python, without reading `crates/`. Its vehicle,
[`examples/python`](../examples/python), matched the vectors and had reports saved at its first attempt.

The [second audit](#the-second-audit) is of protocol 2, coded history and the archive. The [third](#the-third-audit) is of damage, stuck disks and health,
and the [fourth](#the-fourth-audit) of overload, splits, growth and regions. Everything before those describes the first.

## Method

Thirteen groups of real server processes run at once, each under 11 to 36 vehicles, some readers and a feed consumer. Every datagram goes
to a server drawn anew, and an attacker sprays 13% of them to every server, just ahead of the original or up to 15 s later. Besides
honest vehicles, which also reboot, some cling to dead keys, some offer each server a different report for one sequence number,
and some keep every key and packet that they ever had, and go on trying them.

| Scenario | Servers | What happens |
|---|---|---|
| `routes` | 6 | Flaps in the real router, a forced rekey, any two killed |
| `spray` | 50 | Sprays to all 50, across kills and a rekey |
| `rekeys` | 5 | Rekeys with the leader killed, paused or cut off; then a blackout and two old disks; a fresh one with a wiped server |
| `schedule` | 6 | A rekey every 20 s under cuts, restarts and a pause of all; queries that wait in a paused leader's sockets |
| `disks` | 5 | Eight blackouts. In four, two servers are cut off first and two other disks are then lost, which leaves one good copy |
| `damage` | 5 | Flipped bits in every kind of file |
| `chaos` | 7 | Seven rounds of random kills, pauses, cuts, power losses, wipes and rollbacks that overlap |
| `members` | 6 to 8 | Revocation, adding, removing the live, the dead and the stolen, then disks from before all that |
| `hostile` | 5 | Forged datagrams, hellos and API calls |
| `cuts` | 6 | Sixteen blows, each within 30 ms of a change to the leader's segments or checkpoint, most just after a revocation or a rekey. Half the cuts come by load, and half by the API |
| `lost_twice` | 8 | Three servers learn of reports, a rekey, a revocation, handshakes and nonce grants that two never hear of, and are written off. Twice |
| `lost_cold` | 5 | The same, but the two that are left start from old disks |
| `lost_fresh` | 5 | Only the lost three know of a `rekey --fresh` |

Links are cut by nftables. Power is lost by halting an ext4 loop device without a flush, and an unsynced file must vanish each time.
The one setting changed is `cut_bytes` in the founding file, to 128 KiB, so that so short a run has segments.

## Promises and evidence

[The last repeat](#the-last-repeat) is below. Counts here are from one whole run at cb1ffb2, which kept every promise, as did the next, at 3a459fb with another seed. A third, at cc7b2bf, failed one
check, which proved to be [the checker's mistake](#findings). The run before them, at e08f234, found 7 and 8 below. Eight runs of the first nine scenarios, on builds
up to ae6c807, had kept every promise; another stalled because a race in the audit's own client killed its thread, and such a run is now inconclusive.

| Promise | Stated in | Evidence | Broken |
|---|---|---|---|
| An acknowledged report stays readable | brief, README | 288,598 acked positions lie on the final history's hash chain | 0 |
| It is on 3 servers in 2 sites | brief, README | 304 counts of a session's copies, on disks as a blackout left them | 0 |
| A (session, sequence number) is accepted at most once, even if sprayed | brief, README | 175,967 acceptances, under 30,680 sprays | 0 |
| A vehicle that follows the rules has each report saved once, in order | protocol | 178,883 reports compared with what was sent | 0 |
| No key and nonce is used twice | brief, README | 341,948 ack nonces and welcome keys, all distinct within a group | 0 |
| Any server decrypts with no round trip | brief, README | One that is cut off from all others seals a Busy. All four save while the handshake's server is dead | 0 |
| Flaps and forced rekeys cause no handshake | README | None among 16 vehicles, over three flaps and a rekey | 0 |
| An old key dies within 10 s (7 s, says the protocol) | brief, README | 66,255 later packets refused. 9,693 packets were tried at 9 to 12 s. The oldest accepted was 7.0 s | 0 |
| A later handshake or period's key ends the one before, and no failover forgets the latest | protocol | 256,333 packets and acks | 0 |
| A write-off loses only what the lost alone had, reuses no nonce and revives no key; two servers acknowledge nothing | operating | Four write-offs, under all the checks here | 0 |
| A query is in order, has no gaps, and has all acknowledged before it | brief, README | 33,052 queries, also held to every earlier query | 0 |
| The feed gives each report once, in order | `feed --help` | 299 whole sessions, followed through every fault | 0 |
| Reports flow with any two servers dead; five that return from a blackout are a quorum; `remove` frees a shard; damage is repaired | README, architecture | Every vehicle got acks again within 90 s each time, and no server exited unasked | 0 |
| A revoked vehicle saves nothing more | README | 11,889 later packets, across cuts, blackouts, rollbacks and write-offs | 0 |
| Reports of 1 to 1,024 bytes; acks of 48; no reply longer than its request | README, protocol | 337,507 acks | 0 |
| Forged and altered datagrams, replayed hellos and old generations achieve nothing | protocol, threat model | 16 attacks, among them every single-bit change to a packet | 0 |
| The API opens only to the right certificate | threat model | 36 calls | 0 |
| A removed server is locked out by `rekey --fresh` | threat model | Its certificate is refused; keys derived from its folder, for nearby epochs too, save nothing | 0 |

## On separate machines

Eight one-core virtual machines in four sites ran cb1ffb2, and a ninth the clients. Packets were at most 1,500 bytes, and took 8 to 12 ms each
way; 0.2% were lost and 1% reordered. Each of the storms' 40 losses of power took an unsynced file with it. Each run was made once, and kept every promise.

| | [Storm](../testing/audit/timelines/storm.txt), each datagram to any server | The same, through the router | Write-off |
|---|---|---|---|
| Period, and size of a cut | 45 s, 256 KiB | An hour, 32 MiB | 45 s, 256 KiB |
| Other load | | 25,000 vehicles, 5,000 reports/s | |
| Cuts in the busiest shard, and segments left | 235, 18 | 14, 14 | 150, 8 |
| Acked positions on the final history | 258,506 | 151,377 | 136,847 |
| Counts of copies after two blackouts | 196 | 136 | |
| Acceptances, and sprays | 142,364, 26,448 | 92,679, 19,321 | 84,718, 16,867 |
| Distinct nonces | 293,389 | 174,132 | 176,527 |
| Packets refused under old keys; the oldest accepted | 71,926; 7.0 s | 17,696; 6.9 s | 34,058; 7.0 s |
| Queries | 7,617 | 6,583 | 3,098 |

A storm has three partitions, pauses, kills, two wiped and two rolled-back disks, three revocations and six rekeys; through the router, five flap commands too.

## The last repeat

Made by a second auditor, who also did not read `crates/`. These are all its runs on one machine, in order. The servers' code is final at 4b24fbb.

| Servers' commit | Scenarios | Seed | Haulers | Outcome |
|---|---|---|---|---|
| d203be8 | All | 1, then 3 | Eased | Every promise kept |
| d203be8 | `cuts` and the three write-offs | 1 | Original | **`cuts` failed**: finding 11 |
| d3e6f3b | All | 1 | Original | **`cuts` failed** likewise |
| d3e6f3b | `cuts` and the three write-offs | 1 | Eased | Every promise kept |
| 4b24fbb | All | 1 | Original | Every promise kept, but **inconclusive**: one doctored record was not caught |
| 4b24fbb | All, with that forgery mended | 1 | Original | **Every promise kept**, and all 19 doctored records caught: 279,118 acked positions, 171,274 acceptances, 328,907 nonces, 33,548 queries |

These are all its runs on separate machines, laid out as above, with two groups side by side for the storms. Each kept every promise. Faults came up to 9 s late.

| Run | Servers' commit | Other load | Acked positions | Counts of copies | Acceptances | Nonces | Queries | Oldest key accepted |
|---|---|---|---|---|---|---|---|---|
| Storm, to any server | d3e6f3b | | 217,039 | 196 | 122,399 | 250,575 | 7,280 | 7.0 s |
| Storm, through the router | d3e6f3b | 25,000 vehicles | 115,480 | 136 | 73,863 | 143,474 | 4,889 | 6.9 s |
| Write-off | 4b24fbb | | 133,432 | | 82,484 | 172,470 | 3,003 | 6.9 s |
| Storm, to any server | 4b24fbb | | 244,604 | 196 | 135,869 | 283,307 | 7,423 | 7.0 s |
| Storm, through the router | 4b24fbb | **None** | 178,366 | 136 | 107,722 | 198,373 | 7,938 | 6.9 s |

The last was meant to have the 25,000 vehicles too, but we had left the earlier run's files in their way, and they never started. That leaves one thing **unexplained**. At d3e6f3b their
backlog stayed over 100,000 reports for about a minute after the first blackout, through the next two faults, where at cb1ffb2 it had cleared in about 20 s. One server copied the
same shard four times in that minute. The machines were different, and we do not know whether the final code does the same. ([What we found later.](repair-that-ends.md))

The second auditor also read each change to the audit's own tests. That and these runs found four things to mend.

- **The haulers had been eased.** They once made 14 large reports a second whatever happened. For separate machines they were made to hold at most 8, everywhere, which
  hid finding 11. On one machine they have their fixed rate again.
- **What a write-off may lose.** The first check was indeed wrong: the two reports that it missed were first sent 67 ms into the time at risk. But it and its
  replacement both excused reports by content, wherever they lay. Now only one unbroken run may be missing. On that run's record, 2,938 reports were each repeated in turn: the
  first check let 18 through, its replacement 19, and this one none. Each was also dropped: 18, 19 and 11 got through, and all 11 were first acknowledged in the time at risk.
- **That `write-off` says to add servers** could not fail, since any `add` in its output matched, and there is another. It must now name the command.
- **The doctored rekey** was moved 15 s earlier, which breaks nothing if no packet is accepted in the 5 s before it. Before a write-off none is, for 4.1 s in the one record
  measured. We take that for the miss, whose record was not kept. It is now timed from an accepted packet, to be 10 ms over the limit.

The [figures](#figures) were not checked by hand again, nor was anything else that was tried by hand.

## Figures

Those not in the table above, checked by hand at e08f234. [`docs/performance.md`](../docs/performance.md) and
[`docs/deploying.md`](../docs/deploying.md) give measurements at a scale that the audit did not repeat. For 480 machines, the counts, calm waits,
longest wait, CPU, messages, bytes and memory agree with that run's own results; the rest were not checked.

| Stated | In | How checked | Found |
|---|---|---|---|
| 400,000 packets/s, 190 million messages/s, 833 reports/s and 4,167 sessions a server | brief, deploying | Arithmetic | 2 million / 5; times 479 is 191.6 million; each over 480 |
| `up` has 6 servers, 3 sites, 100 vehicles and 4 buttons; the tour works as printed | README | Reproduced | So |
| The smoke drill takes half a minute | README | Reproduced | 35 s |
| The smallest group is 5 servers in 3 sites, at most 2 a site | README, operating | Reproduced | Sites of 2+2+1 are founded; 2+1+1, 3+2 and 3+1+1 are refused |
| Every datagram's length and layout, 48 bytes a packet, a grant of 93, the vectors, the derivation of keys and session ids | README, protocol | Reproduced | The vehicle and the thief are built on them |
| 1,200 bytes, 255 reports a packet, 1,024 a report | protocol | Reproduced | More is dropped |
| A shard holds 64 early packets for 100 ms | protocol | Reproduced | 64 of 80 were saved; alone, one drew Gap after 109 ms |
| A key lives from 1 s before its period to 7 s after | protocol | Reproduced | First seen accepted 0.96 s before; last, 7.0 s after |
| The library's window starts at 2,400 bytes; retries wait 250 ms at least, half as long again each time, up to 2 s, and 8 s after a minute | protocol | Reproduced, by `send` through a relay that went silent | Three packets of 1,170 (the last may overrun it); 0.26, 0.42, 0.70, 1.03, 1.41, then up to 2.0 s; 7.4 s from 60 s |
| Seeds are held a day ahead, and dropped a minute after their period | protocol, architecture | Reproduced | 28 h in hand. At 91 s, with 20 s periods, only the first was gone from `directory` |
| SRTP adds 22 or 28 bytes, and TLS 22 | protocol | Arithmetic | 12 + 10, 12 + 16, and 5 + 1 + 16 |
| A server replicates with about eight peers | architecture | Reproduced, on the plan for 480 | 4 to 8, and 8 at the median |
| A cut is 32 MiB, and a segment at most 128 cuts | architecture, data | Reproduced | The founding file's value. 303 cuts left segments of 128, 16 and 1 |
| 128 cuts are about 10 hours at 833 reports/s | data | Arithmetic | 11 hours at 130 bytes a report |
| A page is at most 4,096 reports or about 256 KiB | the API | Reproduced | 4,096 small ones; 262 of 1,000 bytes |
| `export` has all that was acknowledged; saved cursors give each report once | data | Reproduced | 10,232 rows in DuckDB; 10,404 reports over three interrupted runs |
| Expiry gives `kept_from` and 410, and still refuses a replay | data | Reproduced | So |
| The feed follows 400,000 reports/s 150 ms behind, and reads a million a second | data | Against [its journal entry](feed-cursor.md) | One run, whose p99 was up to 420 ms. The page now says both |
| 2 million enrolments take a minute of CPU and 1.5 GB; one bad row enrols nobody | data | Reproduced at a tenth | 5.7 s and 149 MB |
| One fleet in 140 has a clash of names | data | Arithmetic | (2 million)² / 2⁴⁹ is 1 in 141 |
| A dead server is replaced after five minutes | operating | Reproduced | 301 s |
| `health` waits 2 s; a stop takes at most 3 s | `--help`, the unit | Reproduced | 2.01 s and 1.51 s |
| An unknown version of the API, a cursor, a data directory, a founding file or credentials is refused | operating | Reproduced | 404, 400, and the rest by name. The other formats were not tried |
| `revoked.txt` shuts out a reader; logs hold no keys | operating, threat model | Reproduced | So, for seeds, the group secret and packet keys in hex |
| `remove` refuses a third; `write-off` refuses if a lost server runs or another is silent | operating | Reproduced | So |
| The threat model's 22 tests exist | threat model | By name only | All do |
| The tests take about 8 minutes on 2 cores | README | Not checked | |
| Far reports are forwarded within 25 ms; a handshake queue of 2,048, with 8 for an address; four connections a turn | architecture, threat model | Not checked: unseen from outside | |
| The library's 96 packets, 400 ms at first, and a handshake every 20 to 28 hours | protocol | Not checked | |
| Expiry is up to two hours late, and a quiet shard's bytes stay 5 days | data | Not checked | They agree with a cut each hour |
| The drill's own timings, and its 80 bytes a record | drill, deploying | Not checked | |

## The audit can fail

Every run doctors its own records in 19 ways, one event each, and is inconclusive unless the checker catches them all. Once, `disks`
was also run with `fsync` preloaded to do nothing. The first such run crashed the audit instead of failing the system, since the data
directory had vanished. With that mended it exited 1, with 176 of 176 counts short of copies, 21,759 numbers accepted twice, 29,552
nonces repeated and 4,634 bad queries. So the nonce promise, like the others, rests on the disks.

`lost_cold` was once run with the three servers started on empty disks in place of the write-off, as the operating guide says not to do.
The checker found 3,118 nonces repeated and 60 packets accepted under dead keys. So that scenario does put both at risk.

## Findings

Only 8 broke one of the brief's five promises, and it needs three of a shard's disks to be lost first.

| | Finding | How it was seen | Outcome |
|---|---|---|---|
| 1 | OpenSSL 3.0 could not load operators' keys (PKCS#8 version 2), so neither curl nor Python could call the API | `openssl pkey -in admin/key.pem` | Fixed; the audit now loads them as written |
| 2 | `rekey --fresh` claimed to replace every secret, but the group secret never changes | A removed server's secret and a current data disk gave a live packet key | Documents corrected; `rekey --help` still said it at d331427 |
| 3 | No ordinary rekey shakes off a leaked session key, as each grant is sealed under the one before | One grant, with no private key, was followed through two forced and two scheduled rekeys | Added to the threat model |
| 4 | In a group of five, `remove --now` waits without saying that a server must be added | It had not returned after 8 s, and named only the shards | The operating guide says to `add` first |
| 5 | The refusal of a third removal is local, so a partition gets round it. The group then rightly acknowledges nothing, but `status` says that an election "takes about a second" | Three dead servers, removed through two that could not reach each other | `status` now says why, and `write-off` goes on: see [losing three replicas](losing-three-replicas.md) |
| 6 | The protocol did not say to erase the ephemeral key after a welcome, to forget older ack keys, or what counts as sent after a reboot. The first could make a vehicle reuse a nonce | Writing the vehicle | Document mended |
| 7 | `write-off` killed only the current period's keys. A superseded generation's key for the next period came back, and a replay under it could unseat the vehicle | `lost_twice`: 21 and 19 such packets accepted, in two runs | Fixed in cb1ffb2: every write-off is a fresh rekey. The same scenario and seed now pass |
| 8 | `write-off` undid a `rekey --fresh` that only the lost knew of. The dead series came back, vehicles that had the new handshake key were locked out, `status` said healthy, and no later `rekey --fresh` was accepted | `lost_fresh`: 5,153 packets accepted up to 113 s late, and no ack in 90 s | Fixed and checked likewise |
| 9 | A `write-off` that is interrupted after it takes effect leaves `revoked.txt` behind. `rekey --fresh` then chose a written-off server that had been restarted, and waited on it | By hand: the survivors were killed as the command ran | Fixed in cb1ffb2; it did not recur in one try |
| 10 | `feed --follow` waits "through any outage", but exits if no server answers as it starts | In that same try | The claim was corrected. It says why it exits, and loses nothing |
| 11 | In a quiet group every ack took about 94 ms, on loopback. A vehicle with one packet in flight could send ten a second at most, and its backlog grew | `cuts`, with the original haulers: not drained 90 s after the last report was made. Nothing was lost | Fixed in 4b24fbb. The same scenario and seed pass, and drain without a wait worth printing |

Tried once by hand, with nothing found: forced rekeys until they are refused (at step 200, until the next period), a server and a whole
site restarted behind a cut with clocks 30 days ahead, and blackouts with clocks 2 hours behind and 30 days ahead. Also
blackouts aimed at the merge of 128 cuts, `rekey --fresh` given up without a quorum and tried again, and three written-off servers restarted.

The audit was itself wrong three times. Its first write-off scenarios waited for the command to return before adding servers, though it says that it
waits for them. And one run of `cuts` saw three paused servers die of SIGHUP, because the shell that had started it ended; a paused `sleep` did the same.
Lastly, it let a write-off lose only reports whose own packet had drawn an ack, and so failed a run in which two had been acknowledged by the position in another
packet's. It was changed to go by position. That session's record passes, and fails without the last report acknowledged in safety, or the first after the loss.

## Not shown

- **Scale.** The brief's 2 million vehicles, 400,000 packets a second, 480 servers in 60 sites, and 30% of them moving in a second
  were not tried, nor any figure for CPU, memory, waits or messages a report. The audit's own vehicles send under a thousand reports a second.
- **Overload**, cookies under a flood, the peer port, and the recipes for systemd, BGP, Prometheus and upgrades.
- **A write-off during a move or a copy**, and the two stuck cases that the operating guide describes after it.
- **Merges of cuts of the usual size.** The one run with those made too few.
- **Torn sectors**, and clocks that differ between machines.
- **Independence in two places.** Copies on a disk are counted by `wrenfield inspect`, and `wrenfield status` says when a repair is
  done. The rounds that leave one good copy do not rely on the first.
- **The primitives.** They were checked against other implementations, not analysed.

A second reader accepted the change to the forgery `a_rekey_returned_earlier` as stricter. Why the old one went uncaught is inferred, not shown: that run's record was not kept. In another, the last packet under the old
key was within 0.85 s of leaving the forgery nothing illegal to show. A missed forgery should keep its record and name its scenario, and does not yet.

## The second audit

Protocol 2, erasure coding, the archive, trusted restarts and credentials came after all of the above. Another auditor, who also did not read
the Rust, rewrote the vehicle from the document and brought the audit up to date. Each new scenario begins with a *past*: under load, three of five
founders are replaced and stopped, or all five in `former`, so that every shard has moved.

| Scenario | Promise, and where it is made | What happens |
|---|---|---|
| `coded` | History outlives any two disks or a site, and again once `healthy` (history, limits) | Two disks are wiped, and every session is read while they are gone: after flushes, a compaction, a repair and a replacement, and in four changes of redundancy. Twice, two servers miss the flushes and two of the other three are wiped |
| `archive` | No ack waits on the store; a read is right or refused; `status` names the trouble (archive) | Blackouts during uploads, with two disks wiped. The folder vanishes. Objects go missing, are cut short, have bits flipped, and are put back |
| `full` | Two full disks cost no ack; with more, reports wait and reads work; a quota loses nothing (operating) | Real file systems are filled to 3, 1.5 and 0 reserves, with a rekey and blackouts. Then a quota of 3 a second, across a failover |
| `former` | Servers that a shard has left do not count; no empty disk founds anything (limits) | All five founders return to the routes, on the disks that they left with, on older ones and on empty ones. `bootstrap` is tried each time |
| `restarts` | A crash needs no doubt, unless the disk is not the one last written (architecture) | Two, then four, are killed and restarted with one away. Six times the only good copy is down while two others restart, twice, on disks that are 0.2 s or 3 s old, or empty |
| `failovers` | Failover costs only time (architecture) | A leader fails in six ways, and then its heir. Pauses of about the length of the followers' patience, with queries waiting |
| `credentials` | A revoked credential gets no report, on open connections or after a restart (operating) | A reader and an admin are revoked with a server down. Then two disks forget it, with and without a blackout |
| `replaced` | The old key has stopped when `enroll --replace` returns (operating) | The old tracker tries its ticket, an unused one and a handshake, after rollbacks, wipes and a blackout |
| `lost_coded` | Lost history is named, and never answered short (history) | Three are written off. Every session is whole or named, and nothing is lost that was saved after coding had to stop |

### Checks that changed with their promise

No rate, limit, timing or seed was changed.

| Was | Is | Why |
|---|---|---|
| Using a later period's key ends the one before, and no fresh key is sent under an old one | Every key of a ticket is dead after a later handshake or a blackout. Hoarders derive present keys from old tickets | Vehicles now derive keys, and none is sent. The limit of 10 s is as it was |
| An ack is 48 bytes, or no longer than its packet | Each has exactly its stated size, and is no longer than its packet | The sizes changed |
| Forgeries with unknown flags, or under the ack key | Other malformed bodies, an ack's nonce, the key of 16 periods later, and an unknown issuer | There are no flags, and one key |
| A write-off loses nothing that a survivor had | The same, with `five-copies`; `lost_coded` has the default | Coded history does not outlive three disks. `lost_twice` and `lost_cold` both failed on that, and `write-off` had named what they could not read |

A second reader found these as strict as before, and one gap in `lost_coded`, which took any 200 for a whole answer. That is mended.

A short ack opens only for whoever knows the session's hash, which the cheating vehicles may not. The tap keeps such acks, and each must open by the end.

### The first round

Seed 1, in batches, on builds from c833cbc to 478936f. The machine's load average was 20 to 150, on 32 cores. No acknowledged report was lost
within the documented limits, no number was accepted twice, no nonce recurred, and no key lived over 7.0 s. Five other promises were broken.

| | Finding | How it was seen | Outcome |
|---|---|---|---|
| 12 | The API closed the connection, and logged nothing, if a client sent the root in its chain. OpenSSL does, so the curl recipe in `docs/data.md` and Python both failed, while `wrenfield` itself worked | Every scenario that reached a query. Until it was fixed, the audit ran with a client that did not load the root | Fixed in 8718e44 |
| 13 | A revoked reader was given reports. After a blackout, two servers on old disks showed each other the same old list | `credentials`: one answer in 4 s of asking | Fixed in 8718e44 |
| 14 | When the archive's folder vanished, servers made it again, archived to it and deleted their pieces. With the real folder back, those objects would be hidden | `archive` | Fixed in f89f0e2 |
| 15 | `inspect` left out whole shards, and exited 0, if their history had been archived or written off | The count of copies, in `archive` and `lost_twice` | Fixed in f89f0e2 and 478936f |
| 16 | `feed --follow` waited for ever once all the servers that it began with had been replaced | `former` | Fixed in 6b3b7a9 |

Each of those scenarios then passed with the same seed, and a whole run at 478936f with seed 2 kept every promise. One thing was noticed and left: `status` gives the view of the server that it asks, and one that is cut off knows of no leader.

The audit was itself wrong five times.

- Added servers dialled from 127.0.0.1, so cuts did not hold them. `lost_coded` showed it by losing history that should have been safe, and earlier passes of the new scenarios that cut links meant little, so they were run again.
  The first audit's `lost_twice` probably had this flaw in its second half. A cut now checks for such connections.
- `lost_coded` once cut the power of servers that had no disks of their own, which asked the kernel to halt the machine's file system. It refused. The audit now halts and fills only its own mounts.
- It asked a leader that it had cut off who the new leader was.
- It started a feed in the instant before a blackout, and the feed exited, as finding 10 says that it does.
- It expected `POST /v1/credentials` to refuse a reader. The API says that anyone may deliver records that the root has signed.

### The last round

Each run was of all 22 scenarios with seed 1: `testing/audit/run target/release/wrenfield --at-once 14`. Every one kept the brief's five promises, and
caught all 20 kinds of doctored record. The code changed between them, and is final at 39b64b9.

| Commit | Outcome | Finding 17, aimed at by itself |
|---|---|---|
| 59d1cba | **`credentials` failed**: finding 17 | 33 of 108 restarts |
| fcd61e7, with a first fix | **`credentials` failed** likewise | 31 of 120 |
| 1b1e0b7 | Every promise kept, but by luck: 17 was not yet fixed | Not tried |
| 39b64b9, with a second fix | **Every promise kept** | 0 of 96 |

So `credentials` catches that race only in some runs. The last column comes from a script that is not in the audit, which revokes an admin while a server is down, and queries
from four tight loops as it restarts. These figures are from the last run.

| | |
|---|---|
| Faults | 126 kills, 39 cuts, 19 pauses, 23 blackouts, 44 wipes, 28 rollbacks, 34 removals, 20 rekeys and 5 write-offs; one fault may hit several servers |
| Acked positions on the final history | 485,236 |
| Counts of copies after a blackout | 483 |
| Acceptances, and sprays | 298,531 and 51,063 |
| Distinct nonces | 701,632 |
| Packets refused under old keys; the oldest accepted | 93,442; 7.0 s |
| Queries, and whole sessions from the feed | 46,955 and 892 |

| | Finding | How it was seen | Outcome |
|---|---|---|---|
| 17 | A server that was down during `credential revoke` could answer that credential's query as it started | `credentials`. Only queries in flight as the new list arrived got through, in a window of about 10 ms: they had been checked against the old one | Checking against a fresher list (fcd61e7) did not help. Fixed in 39b64b9, which checks again when the answer is ready |

At 59d1cba that same server declared its network slow 100 ms after its restart, on loopback, and stayed so for 13 s. We did not look into it.

### Not shown by the second audit

- **How long anything takes.** A failover, or a vehicle's next ack, had only to come within 90 s. Nothing judged whether slow servers are rightly named.
- **Scale, and separate machines.** Its vehicles send under a thousand reports a second. `apart.py` shares the updated clients, but was not run.
- **S3.** The archive was a folder. Moving to another store, a slow store, retention and `write-off --history` were not tried.
- **The 28 hours,** the limit of 32,767 reports a ticket, and a narrow path.
- **`recover`,** a thief who writes to the directory, enrollers, provisioners, new certificates for servers, and shares of connections.
- **Wrong clocks,** `export`, feed cursors across a crash, the room that coding takes, and replicas moving off a full disk.
- **Flushes of the usual size,** and the firmware library.

## The third audit

The second audit passed at `40f9010`, where one flipped bit could lose acknowledged reports. It had flipped bits only on two present voters of a group
with no past, and it used `healthy` without ever doubting it. A third auditor, who also did not read the Rust, listed [what is promised now](../testing/audit/scenarios.md) and added sixteen scenarios.

| Scenario | What happens |
|---|---|
| `flipped`, `truncated`, `deleted` | The newest reports are on three disks when all servers stop. Two of the three are harmed, in each kind of file in turn, and start before the third |
| `running` | Files are deleted, flipped and cut short under running servers. A blackout then leaves them only what is on disk |
| `moving` | Six blackouts in the middle of a move, with damage to two of the servers that are coming, going and staying |
| `revived`, `revived_former` | Two founders die before every move and two are emptied. The fifth, a present or a former voter, is damaged in six ways just where the moves begin. They meet only each other |
| `three_damaged` | The only three copies are damaged, in each way. The shards must stop, and are then written off |
| `hung`, `all_hung` | Syncs and reads hang or fail: on a leader with another server away, and on up to five disks with all up |
| `squeezed` | Disks fill for 3 s with a server away. Then all stay nearly full while two are damaged |
| `blackouts`, `tickets` | Crashes and losses of power just after a rekey, with wall clocks set back to hide the gap. Blackouts of 29 hours, by the wall clocks |
| `roots` | Two rollovers by the guide, with the root key deleted, a server away, a blackout and old disks. A thief keeps the old folder |
| `safe_to` | Under each of seven troubles, whatever `safe-to` agrees to is done, and as many more servers fail as it allowed for |
| `advice` | An empty founder starts before most others, and must not advise a write-off |

**Health is checked in every scenario.** An operator asks a random server for `status` every 1.5 s. After each `healthy`, every vehicle's next report must be acknowledged, and a query
answered, within 15 s. Only a fault that is newer than the evidence may be excuses that. Nine scenarios also wipe two *sound* disks at the first `healthy`, and read every session while they are gone.

Disks are made to hang by a preloaded library, which marks when it has struck. Freezing a real file system would be more honest, but cannot hang one folder, and
leaves processes that cannot be killed if the audit dies. The data now lies in memory, so that 19 groups can run at once. Power is still cut on ext4 images.

### Each new check can fail

| Tried on | What failed |
|---|---|
| `40f9010`, with the clients of protocol 2, and `status --wait` replaced by polling | All eight scenarios tried. `revived` and `revived_former` lost acknowledged reports, accepted numbers twice and reused nonces. `three_damaged` did not stop. `flipped` could not read history after `healthy`. `hung`, `squeezed` and `running` stalled. `all_hung` heard `healthy` while queries went unanswered |
| A `safe-to` that always agrees | `safe_to`, in its first round |
| A rollover without `root retire` | `roots`: the thief's admin read reports, and its vehicle got a ticket |
| Six more kinds of doctored record | The checks of acks and queries after `healthy`, of keys after a crash of all servers, of replays from before a blackout, and of copies on a new voter |

`tickets` has its own control: the old ticket must work until the clocks are put right.

### Checks that changed

A blackout now ends keys and not tickets, and the checker followed (45b1fc9). A second reader found that right, but it left no check that a ticket ever ends, so `tickets` was added.
Two older holes were closed too: killing every server did not count as a blackout, and a replay from before one was not judged. No rate, limit or seed of an older scenario changed.

### Findings

The 22 older scenarios kept every promise at 6bd7c0b. The new ones were run in batches there, and then all but `advice` at db42f50, with seed 1 and a load average of 30 to 130 on 32 cores.

| | Finding | How it was seen | Outcome |
|---|---|---|---|
| 18 | `status --wait` said `healthy` after the mark file had been deleted under two running servers. Neither could start again, so wiping two others stopped the group | `running` | Fixed in a8cc014 |
| 19 | With two servers down and two empty, an empty founder's `status` counted founders that had been drained long ago as lost, and pointed to a write-off | In that same stall. `advice` was written for it, and fails at 6bd7c0b | Fixed in 7e1a279 |
| 20 | While one server's reads of history hung and another was dead, some queries got no answer for 90 s | `hung` | Gone by d86f60b, after reads were rewritten |
| 21 | `inspect` left out a shard, and exited 0, if the disk had its checkpoint but none of its history yet. So in a move, the audit could find only two copies of an acknowledged report | `moving`, in every run | Fixed in 36102ac. The copies were there |
| 22 | Once `revoked.txt` had been copied to the servers, as the guide says, it pinned their keys. The next new certificate cut its server off for good, so a second rollover stopped at its first server | `roots` | Fixed in fd90856 |

The audit was itself wrong four times.

- It expected a blackout of 70 s to end every ticket. With right clocks, group time misses none of it, and nothing promises that.
- It expected a server to start without its mark file. Refusing is safe, so stopped servers now keep that one file.
- It counted copies on two disks that it had just destroyed.
- Its operator waited for each query before asking for `status` again, and so missed the false `healthy` of `40f9010`.

### On the final code

These are all the whole runs of the 38 scenarios, each with seed 1: `testing/audit/run target/debug/wrenfield --at-once 19`. Each took about five minutes.

| Commit | Outcome | Doctored records caught |
|---|---|---|
| ddca8c0 | Every promise kept | 26 of 26 kinds |
| fa9157c | Every promise kept | 26 of 26 kinds |
| 6b427a2, the final code | Every promise kept | 26 of 26 kinds |

Thirteen of the new scenarios also kept every promise with seed 2 at 6f2af83, with `roots` stepping round finding 22, and four with seed 3 at ddca8c0. These figures are from the last whole run.

| | |
|---|---|
| Faults | 202 kills, 92 losses of power, 62 cuts, 104 wipes, 47 rollbacks, 76 acts of damage, 12 hung or failing disks, 8 full ones and 6 write-offs; one fault may hit several servers |
| Acked positions on the final history | 854,025 |
| Counts of copies after a blackout | 895 |
| Acceptances, and sprays | 550,683 and 92,339 |
| Distinct nonces | 1,226,791 |
| Packets refused under old keys; the oldest accepted | 163,385; 7.0 s |
| Queries | 80,275 |
| Times that `status` said `healthy`; acks and queries held to it | 999; 3,880 and 429 |
| Pairs of disks wiped at the first `healthy` | 42 |

With two of five servers dead, a vehicle sometimes waited up to 23 s for two acks. We traced three waits of about 10 s, and in each most of its packets had gone to the dead servers, as the audit's routes
never leave them. The longer ones were not traced.

[What is not checked](../testing/audit/scenarios.md#not-checked) is listed with the promises. Syncs to memory are quick, so these runs say nothing of slow disks, and none was made on separate machines.

## The fourth audit

Fifteen more scenarios cover overload, splits by hand and by load, new sites, regions and a site that retires. [The list of promises](../testing/audit/scenarios.md#overload)
says what each one checks. The last five use groups with a past, since a fresh group hides whatever depends on its first voters.

A region's promise is about bytes on disks, so we did not ask the servers where they keep things. Reports are random, and `grep` finds their first twelve bytes in any
log or Parquet file. A search that finds some vehicle's reports nowhere fails too, so a change of format cannot blind it.

### The new checks can fail

| What was done | What failed |
|---|---|
| Twelve more kinds of doctored record | The checks of retention, of times to retry, of `healthy` in overload, of waits afterwards and of regions; and of queries, the feed and old keys across a split |
| The flood of queries was left running, and syncs slowed | `flood`: none of 172 reports was prompt, and 9 queries went unanswered |
| Three of five servers were killed as a split began | `split_history`: the split never completed |
| `add` was not given `--region` | `new_region`: the search found the new region's reports on the old one's disks |
| A new site's vehicles were enrolled in an old site | `new_sites`: their shard's home was wrong |
| One server of the retiring site stayed | `shrink`: shards still had their home there |
| 38ad3cb, which enrols a vehicle with no `--home` | `regions` |
| 4d0e27b, from before shards split by themselves | `autosplit` |

We have not seen the checks fail that nothing splits after `autosplit off`, and that splits and moves come to an end.

### Findings

| | Finding | How it was seen | Outcome |
|---|---|---|---|
| 23 | In a site with two roots, a hot one never split. All its sessions were odd, so one child would have had none | `autosplit`, before automatic splits were merged | Its author had found the same. Fixed in d2ba443 |
| 24 | With flushes of 8 KiB, one vehicle's backlog stalls an idle shard again and again, for 3 s or more. `status` blames the followers' disks, which have nothing to do | `send` had 1,765 reports of 1,000 bytes saved in 40 s. With flushes of 16 KiB to 32 MiB, 2,000 take 2.5 s | Open at 4d0e27b |

The second was not the machine's fault, busy though that was: in 200 s the leader's loop had run for 2.6 s, and waited 4.9 s for a processor.

### Results

All but `autosplit` ran once at d3b147c, with seed 1 and seven at a time, which took 20 minutes at a load average of 85 to 580 on 32 cores.
Every promise was kept, and all 38 kinds of doctored record were caught. The run examined 1,382,366 acked positions, 916,785 acceptances,
2,014,861 nonces and 120,694 queries, across 237 kills, 124 losses of power, 119 wipes and 48 splits. The oldest key accepted had been replaced 7.0 s before.

`autosplit` and `new_sites` then kept every promise at 75ced0a, and `shrink`, rewritten to use `remove --site`, at 9e1ae26.
The other scenarios have not been run since automatic splits became the default.

## After backups, names and erasure

All 53 scenarios ran once at 068e7196, unchanged, with seed 1: `testing/audit/run target/debug/wrenfield --at-once 14`. That took 17 minutes, on 32 cores
that were shared with other work, at load averages of up to 320. **The run failed: 41 scenarios passed, 11 missed a limit on time, and one could not be set up.**

No check of safety failed, in 1,116,118 acked positions, 933,241 acceptances, 2,138,342 nonces and 104,527 queries. The oldest key accepted had been replaced 7.0 s before,
and all 38 kinds of doctored record were caught. A scenario that stalls skips its remaining faults and its last reading of every history, so those prove less.

| Scenario | What failed | What its record shows | Alone, at a high priority |
|---|---|---|---|
| `flood` | 156 of 381 reports were prompt afterwards | Bulk senders were 2 s behind before the flood. With one packet in flight they need round trips under 70 ms, and had 50 to 130 | Passed, with round trips of 30 ms |
| `flood_archive` | 179 of 455 | The same | Passed. An earlier try was stopped after 3 minutes, with no verdict |
| `surge` | 46 of 199, and a query went unanswered | The backlog had cleared. Round trips then rose to seconds, as they did at that time in the unrelated group of `autosplit` | Stopped after 3 minutes, with no verdict |
| `autosplit` | No second split within 90 s | Bulk senders were up to 90 s behind, and [backlogs hide a hot shard](../docs/growing.md#what-happens-when-you-add-servers) | Both splits came. Stopped after 3 minutes, with no verdict |
| `hung`, `running`, `coded`, `restarts`, `lost_twice` | Backlogs did not clear within 90 s at the end | Thousands of reports had piled up, and were still draining | `running` drained in 28 s, and was stopped with no verdict. The others were not tried |
| `flushes` | Not `healthy` within 90 s | Every shard was healthy, and one server said that its CPU was slow | Not tried |
| `lost_coded` | `compact` did not return within 90 s | Little. Compaction runs at a low priority | Passed |
| `damage` | A victim had no Parquet file to damage | See below | The same |

We take the first eleven for want of processors, to which our own tries at a high priority added. That is an inference wherever the last column has no pass, but see [the repeat](#on-a-quieter-machine).

`damage` counted on some shard filling a flush of 128 KiB in 20 s. In the second try, the busiest had 489 reports from honest vehicles, or about 55 kB. It now runs `compact` first, and passed once in that form.

### A rollback had become easier

The audit rolls a disk back by copying files, and servers now [notice such a copy](../docs/disaster-recovery.md#when-disks-go-back-to-copies). So no rollback in that run was one that a server
could not see, and `three_damaged`, which rolls back all five disks, could have been silent for the wrong reason. A rollback now drops the file `origin`, and so goes unnoticed, as a snapshot does.

The 20 scenarios that roll back a disk ran once in that form, beside the run above. Nineteen passed, among them `flushes` and `restarts`. `autosplit` failed as above, before its rollback.

### On a quieter machine

All 53 scenarios were then run once more, at 24f9bfe1, with the same seed and with the two changes above. The twelve that had failed ran three at a time, and the other 41 seven at a time, at load averages of 30 to 150.
**Every one passed,** in 1,538,323 acked positions and 2,236,432 nonces, and all 38 kinds of doctored record were caught.

## After the review of 7bb62ac

A review of 7bb62ac found about a hundred bugs. These runs were made as their fixes landed, by someone who wrote none of them, and [the list of promises](../testing/audit/promises.md) has the result for each.
All were of a development build, on 32 cores that were shared with other work, at load averages of 70 to 250.

[The recorder](../testing/audit/README.md#the-recorder) came into the project for this. Passing read errors, a server that wakes, a stale folder, a move of the store, an unsafe recovery, two restores and faults during a restore are new in it.

| Commit | Seeds, with the seconds of the first spell of faults and the options | Result |
|---|---|---|
| 6bd4a91 | 4101 (60, `wake stale`) | **Broken, as it should be.** Bug 4 was not yet fixed, and the judge saw reports lost and numbers accepted twice |
| 6bd4a91 | 4102 (60, `archive`, `move`), 4104 (60, `in-place`), 4105 (CI's) | Held |
| 14cc59c | 4106 (45, `in-place-twice`, `harry`), 4107 (45, `both`), 4109 (45, `archive`, `harry`) | Held, but see below for 4106 |
| 353abae | 4101 again, 4105, 4110 (90, `in-place`, `move stale wake`), 4111 (90, `archive`, `stale move`), 4112 (60, `both`, `harry`), 4113 (45, `unsafe`), 4114 (45, `in-place`, `unsafe`), 4115 (120, `archive`, `harry move unsafe`), 4116 (150), 4118 (120, `in-place-twice`, `move`), 4119 (120, `both`, `stale`) | Held, but see below for 4110 and 4111 |
| 8556a15 | 4105, 4122 (90, `in-place`, `harry wake`), 4123 (90, `archive`, `unsafe stale`) | Held |
| 584c7d9 | 4126 (60, `in-place`, `move`), 4127 (60, `archive`, `harry`), 4128 (90, `wake unsafe`) | Held, but see below for 4126 |
| 6ed2ee4 | 4105, 4130 (40, `archive`), 4132 (40, `in-place`), 4133 (60, `wake stale`) | Held, but see below for 4132 |

Every doctored record was rejected. No run failed for want of processors. Five ended as broken through faults of the recorder:

- **4106, 4110 and 4111** had nothing against them but a panic in a server's log. It was the log's engine meeting a read error that the recorder had made, and the server caught it, as it has since bug 67, and rejoined.
  That one kind of panic no longer counts. Any exit still does.
- **4126** gave two reports another date after `restore --in-place` than they had had in the lost history. Both had been sent just before the cold copy, and neither had been acknowledged or read by then.
  The lost history saved them anew 8 s later, and the restored one kept the entries that the copy had. The judge now lets such a report have one date in each history, and the same record then held.
- **4132** seemed to restore one report more than had been sent by the time of the copy. The judge took a parked vehicle's count from the first list after the restore, by when it had saved a new one.
  It now goes by the first number that the restored group acknowledged too, and the same record then held.

Eighteen of the 53 scenarios were run, and passed: `lost_twice`, `lost_cold`, `regions`, `safe_to`, `roots` and `hostile` at 6bd4a91; `hostile`, `lost_coded`, `lost_fresh`, `disks`, `new_region`, `credentials`, `safe_to`, `routes`,
`coded`, `full`, `running` and `blackouts` at 353abae; `hostile`, `shrink`, `lost_twice` and `damage` at 8556a15; and `lost_fresh` and `safe_to` at 6ed2ee4. `damage` could not be set up at first, since a victim held no parity.
It now draws its victims from the servers that hold every kind of file. No scenario of overload or of splits was run. [Bug 111](bug-111-the-audit-missed-its-own-forgery.md) was the checker's own.

The 16 spot checks passed at 8556a15. So did the six reproductions that had broken a promise of the list, and the review's 24 cases of earlier bugs, which are not in the project.

**These runs found no new bug in the servers.** Readers of the code found several in the same hour, which are among the known issues, so a promise that held here may still have a case that breaks it.
Two promises are no longer true as they were worded, because of what fixes cost: an ack is 29 bytes (P19), and after a blackout a shard waits for its store (P130). The recorder was not run with the Kafka sink.

### The repeat after the later fixes

The check was repeated with new seeds, on a development build of b8141af5, which has the fixes of bugs 117, 131 and 141. Load averages were 20 to 520. Each run was made once.

| `--restore` | Seeds, with the seconds of the first spell of faults and the episodes | Result |
|---|---|---|
| `none` | 4201 (60, `wake stale`), 4204 (60, `unsafe`), 4213 (90, `move wake`) | Held |
| `archive` | 4202 (60, `harry`), 4207 (45, `move`), 4208 (45, `unsafe`), 4212 (45, `stale`) | Held |
| `in-place` | 4203 (60, `move`), 4206 (45, `harry`), 4209 (45, `stale wake`) | Held |
| `both`, `in-place-twice` | 4210 (45) and 4211 (45), in that order | Held |

The judge rejected all 18 doctored records in every run. The review's 24 cases of earlier bugs held too.

The scenarios `lost_twice`, `lost_fresh` and `blackouts` passed with seed 2. They had 299,027 checks of nonces, through five blackouts and three unsafe recoveries, and no range was granted twice.
The checker caught each of the 30 kinds of doctored record that these scenarios allow. One is a range that is granted twice, which had not met a real record before.

Four reproductions that are too slow for CI were run, and held.

| Bug | What its reproduction saw |
|---|---|
| 52 | None of 48 vehicles had a saved report called abandoned. The script depends on timing, so one pass says little |
| 57 | After 11 minutes, all 20 reports were still in the damaged log |
| 99 | An outage left 384,000 reports queued, and 8 s later there were 1,392. The wait for a core was the supplied reading, not that of `neighbours` |
| 100 | The split finished and sent 43 MiB. One report waited 14 s, where the links need at most 22 s |

**These runs found no new bug, and none failed for want of processors.** They did not make the cases of bugs 117, 131 and 141, or run the spot checks or the Kafka sink.

More fixes landed meanwhile, for bugs 42, 49, 114, 122, 133 and 139. On a build of 2c71689d, which has them, seeds 4214 (30, `unsafe`), 4215 (30, `in-place`) and 4216 (30, `archive`) held, as did the three reproductions of bug 42.

### The rest of the list

These runs were made by someone who wrote none of the servers' code, on development builds from f02a491e on, at load averages of 60 to 160. They tried 50 of the 53 promises that had not been checked,
mostly by new [spot checks](../testing/audit/README.md#the-spot-checks). The recorder gained a second region, a store that is unmounted during a restore from the archive, a second sink on the same lanes,
and erasures of vehicles that a cold copy lacks. Its judge now notices a range of nonces that is granted twice, which a salt would hide, and a welcome's key that is used twice.

They found two bugs, both in `restore`: [148](bug-148-restore-took-an-unmounted-store-for-an-empty-one.md) and [151](bug-151-a-restore-killed-at-its-end-cannot-be-repeated.md). One page promised too much (P157), and has been mended.

The scenarios `former`, `revived`, `revived_former`, `tickets`, `members`, `surge`, `saturated`, `flood`, `flood_archive`, `split_surge` and `split_failovers` passed with seed 21.
**`autosplit` failed:** after its first automatic split, it waited 90 s in vain for a second. Some process was waiting for a core for over 80% of that time, and the vehicles made 5 to 7 reports a second, where most were meant to make 14.
The record does not show that any shard was over the bar for a whole window, nor that none was, so that run says nothing either way.

### The last check

Someone who wrote none of the servers' code gave [the recorder](../testing/audit/README.md#the-recorder) more kinds of fault, and ran it with new seeds on four development builds, at load averages of 50 to 190.

| Build | Seeds, with `--restore` and `--also` | Result |
|---|---|---|
| 6b8431a7 | 61001, 61003 (`archive region`), 61004 (`wake unsafe`), 61005 (`both`), 61006 (`in-place region links`), 61008 (`archive stale move`), 61010 (`region move disks`), 61021 (`disks`), 61022 (`links aimed`), 61024 (`local aimed disks`), 61026 (`disks links`), 61027 (`in-place-twice aimed`), 61031 (`disks local`), 61032 (`blackouts`) | Held |
| 6b8431a7 | 61002 (`in-place harry`), 61033 (`blackouts local disks`) | A purge left pieces on a former holder, which is [bug 176](bug-176-erase-passed-over-a-former-holder.md) |
| 6b8431a7 | 61023 (`local disks clocks`), 61025 (`links clocks aimed`) | Spans of dates ran on, which is [bug 162](bug-162-a-span-ran-on-after-fast-clocks.md) |
| 6b8431a7 | 61028 (`local links aimed disks`) | Every answer was right. The judge took a panic of the log's engine at a misread for a crash, though the server caught it. It now allows for that |
| 6b8431a7 | 61029 (`archive disks`), 61030 (`disks aimed`) | Spoiled, since the program's file was moved for a moment while they ran |
| badda9fe | 61030 (`disks aimed`), 61042 (`in-place`), 61043 (`disks blackouts`), 61044 (`archive region`) | Held |
| badda9fe | 61041 (`clocks local`), 61045 (`clocks aimed links`) | Spans still ran on, as far as the entry that takes a step of the clocks, which is counted under the dates before the step too |
| 6c51b837 | 61050 (`in-place harry`), 61051 (`disks blackouts`), 61053 (`archive region`), 61054 (`links aimed`), 61056 (`both`), 61055 (`move stale`), 61057 (`wake unsafe`), 61058 (`local disks links`) | Held. So did the two cases of bug 176 |
| 6c51b837 | 61052 (`local aimed clocks`) | Spans still ran on |
| 1b296340 | 61060 and 61061 (`local clocks`) | Held, now that each step begins a millisecond |

**No run lost an acknowledged report, saved one twice, used a nonce again, accepted a dead key, or left a report out of an answer.**

On the first build, 34 spot checks passed (`protocol`, `failover` and `operating`), and so did 43 reproductions: those of `saved/` and `answers/` that need neither `--manual` nor Kafka, and those of bugs 62, 114, 126, 148 and 151.
Three drills of random power cuts, with keys that changed every 10 to 30 s, passed. So did two runs in which six vehicles sent 247,000 reports through kills and splits of a shard of 6,000 sessions.

The reproduction of bug 138 gave no verdict on the first build, since it relied on bug 126. Rewritten, its three cases held on the second, with `TMPDIR` on a disk. On a tmpfs it kept the servers' runtime directories,
against the guide, and `restore --in-place` then waited for the control group until it was stopped, without saying why.

The Kafka sink, the scenarios and the other spot checks were not run.
