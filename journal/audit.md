# The audit

The drill and its checker were written beside the servers, and could share their blind spots. So [`audit/`](../audit) was written
from the brief, the README, `docs/` and `--help` alone, in Python, without reading `crates/`. Its vehicle,
[`examples/python`](../examples/python), matched the vectors and had reports saved at its first attempt.

## Method

Nine groups of real server processes run at once, each under 11 to 26 vehicles, some readers and a feed consumer. Every datagram goes
to a server drawn anew, and an attacker sprays 13% of them to every server, just ahead of the original or up to 15 s later. Besides
honest vehicles, which also reboot, some cling to dead keys, and some offer each server a different report for one sequence number.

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

Cuts are nftables drops. Power is lost by halting an ext4 loop device without a flush, and an unsynced file must vanish each time.
The one setting changed is `cut_bytes` in the founding file, to 128 KiB, so that so short a run has segments.

## Promises and evidence

It was last run at 47fe9a8, after the latest change to the servers, and every promise was kept.

Counts are from one run at d331427. Eight whole runs, on five builds up to ae6c807 with five seeds, kept every promise. Another
stalled because a race in the audit's own client killed its thread; that was mended, and such a run is now inconclusive.

| Promise | Stated in | Evidence | Broken |
|---|---|---|---|
| An acknowledged report stays readable | brief, README | 143,861 acked positions lie on the final history's hash chain | 0 |
| It is on 3 servers in 2 sites | brief, README | 176 counts of a session's copies, on disks as a blackout left them | 0 |
| A (session, sequence number) is accepted at most once, even if sprayed | brief, README | 98,108 acceptances, under 9,784 sprays | 0 |
| A vehicle that follows the rules has each report saved once, in order | protocol | 98,554 reports compared with what was sent | 0 |
| No key and nonce is used twice | brief, README | 153,443 ack nonces and welcome keys, all distinct within a group | 0 |
| Any server decrypts with no round trip | brief, README | One that is cut off from all others seals a Busy. All four save while the handshake's server is dead | 0 |
| Flaps and forced rekeys cause no handshake | README | None among 16 vehicles, over three flaps and a rekey | 0 |
| An old key dies within 10 s (7 s, says the protocol) | brief, README | 10,871 later packets refused. 5,777 packets were tried at 9 to 12 s. The oldest accepted was 7.0 s | 0 |
| A query is in order, has no gaps, and has all acknowledged before it | brief, README | 17,475 queries, also held to every earlier query | 0 |
| The feed gives each report once, in order | `feed --help` | 179 whole sessions, followed through every fault | 0 |
| Reports flow with any two servers dead; five that return from a blackout are a quorum; `remove` frees a shard; damage is repaired | README, architecture | Every vehicle got acks again within 90 s each time, and no server exited unasked | 0 |
| A revoked vehicle saves nothing more | README | 631 later packets, across a blackout and two rollbacks | 0 |
| Reports of 1 to 1,024 bytes; acks of 48; no reply longer than its request | README, protocol | 151,420 acks | 0 |
| Forged and altered datagrams, replayed hellos and old generations achieve nothing | protocol, threat model | 16 attacks, among them every single-bit change to a packet | 0 |
| The API opens only to the right certificate | threat model | 36 calls | 0 |
| A removed server is locked out by `rekey --fresh` | threat model | Its certificate is refused; keys derived from its folder, for nearby epochs too, save nothing | 0 |

## The audit can fail

Every run doctors its own records in 15 ways, one event each, and is inconclusive unless the checker catches them all. Once, `disks`
was also run with `fsync` preloaded to do nothing. The first such run crashed the audit instead of failing the system, since the data
directory had vanished. With that mended it exited 1, with 176 of 176 counts short of copies, 21,759 numbers accepted twice, 29,552
nonces repeated and 4,634 bad queries. So the nonce promise, like the others, rests on the disks.

## Findings

None broke one of the brief's five promises.

| | Finding | How it was seen | Outcome |
|---|---|---|---|
| 1 | OpenSSL 3.0 could not load operators' keys (PKCS#8 version 2), so neither curl nor Python could call the API | `openssl pkey -in admin/key.pem` | Fixed; the audit now loads them as written |
| 2 | `rekey --fresh` claimed to replace every secret, but the group secret never changes | A removed server's secret and a current data disk gave a live packet key | Documents corrected; `rekey --help` still said it at d331427 |
| 3 | No ordinary rekey shakes off a leaked session key, as each grant is sealed under the one before | One grant, with no private key, was followed through two forced and two scheduled rekeys | Added to the threat model |
| 4 | In a group of five, `remove --now` waits without saying that a server must be added | It had not returned after 8 s, and named only the shards | The operating guide says to `add` first |
| 5 | The refusal of a third removal is local, so a partition gets round it. The group then rightly acknowledges nothing, but `status` says that an election "takes about a second" | Three dead servers, removed through two that could not reach each other | `status` now says why, and `write-off` goes on: see [losing three replicas](losing-three-replicas.md) |
| 6 | The protocol did not say to erase the ephemeral key after a welcome, to forget older ack keys, or what counts as sent after a reboot. The first could make a vehicle reuse a nonce | Writing the vehicle | Document mended |

Tried once by hand, with nothing found: forced rekeys until they are refused (at step 200, until the next period), a server and a whole
site restarted behind a cut with clocks 30 days ahead, and blackouts with clocks 2 hours behind and 30 days ahead.

## Not shown

- **Separate machines.** Everything ran on one kernel and one clock, with no delay or random loss between servers.
- **Scale.** The brief's 2 million vehicles, 400,000 packets a second, 480 servers in 60 sites, and 30% of them moving in a second
  were not tried, nor any figure for CPU, memory, waits or messages a report. A group here takes a few hundred reports a second.
- **Overload**, cookies under a flood, the peer port, `revoked.txt`, `export`, `retain`, feed cursors saved to a file, and the
  recipes and figures of `docs/operating.md` and `docs/data.md`.
- **Torn sectors**, and more than two lost disks.
- **Independence in two places.** Copies on a disk are counted by `wrenfield inspect`, and `wrenfield status` says when a repair is
  done. The rounds of `disks` that leave one good copy do not rely on the first.
- **The primitives.** They were checked against other implementations, not analysed.
