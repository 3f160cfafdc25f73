# The first version, measured

This was the performance guide at `e0146a7`, before protocol 2, coded history and the faster failover. [The guide](../docs/performance.md) has the present figures.

On one machine, 15 servers carry the whole fleet, 400,000 reports/s, with **a p99 wait of 33 to 74 ms, for 11 µs of CPU a report**, all five copies included. That is under
half of what the baseline took, and under a third of what PostgreSQL needs for storage alone. The aim of 50 ms was met in two runs of three. **What falls short comes from the one disk
that all 15 share**: that third run, the time to clear a backlog, and any higher rate. [480 servers on 480 machines](#on-separate-machines) met every aim.

## How it was measured

```text
cargo build --release
target/release/wrenfield drill workloads/fleet.toml --out o --drop-record    # 2 minutes; see o/report.html and o/result.json
```

Any other file of [`workloads/`](../workloads) runs the same way. For the baseline, `git checkout 0528ef5` first. Unless a row says otherwise,
figures are from a quiet 32-core VM (AMD EPYC), with syncs, encryption and every check on. Bear in mind:

- **All servers share one virtual disk**, which so takes all five copies of the log, of each cut and of each merge. Real servers have one each.
  It is also unsteady, and at times falls for many seconds to less than the fleet needs: see [the journal](sharing-the-disk.md).
- **Memory was touched beforehand.** A fresh VM's first touch of each page is slow, and is charged to the servers: it was 35% of one profile.
  We ran `for i in $(seq 16); do python3 -c "import time; b = b'x' * (6500 << 20); time.sleep(40)" & done; wait`, which needs 102 GiB.
- **Acks go to the router with UDP segmentation offload**, many in one trip through the kernel. Real anycast cannot use that, since each ack
  goes to another address, so it would cost more CPU. We did not measure how much.
- The drill's vehicles and router run on the same cores. Their CPU is not in the figure for a report.

## The whole fleet

`fleet.toml`, unmodified: 2,000,000 sessions, and 23,997,387 reports in 60 s. The two commits ran alternately, with no warm-up. These are all
six runs, in order, and each passed.

| | Aim | `baseline` (`0528ef5`) | `d3e6f3b` | Verdict |
|---|---|---|---|---|
| Wait, p50, ms | | 24, 49, 23 | 23, 22, 22 | |
| Wait, p99, ms | 50 | 2,882, 4,293, 1,776 | **74**, 33, 33 | Met in two runs, and **missed** by 24 ms in one |
| Worst second's p99, ms | 250 | 7,045, 10,158, 4,260 | 114, 53, 50 | Met |
| Query, p99, ms | 50 | 156, 143, 143 | 16, 17, 16 | Met |
| Server CPU a report, µs | 19, half of PostgreSQL's; goal 8 | 25.9, 25.6, 27.5 | 11.0, 11.5, 11.2 | Met; the goal is **missed** by 3 |
| Peak memory of any server, MiB | 1,024 | 493, 502, 464 | 469, 415, 409 | Met |
| History, bytes a report a copy | 117.6 + 12 | 125.8, 126.0, 126.0 | 126.1 each | Met: payload + 8.5 |
| Messages between servers a report | | 0.098, 0.092, 0.099 | 0.042, 0.042, 0.043 | |
| The driver's own lag, p99, ms | | 6, 15, 4 | 2 each | |

The mean payload, 117.6 B, is worked out from the workload's file. The baseline's driver and router are its own too, so its waits are not the servers' alone. Two earlier runs of this design, at
`1715188`, had a p99 of 34 and 33 ms, and took 12.2 and 11.6 µs. The final code, `4b24fbb`, differs only in the beat at low loads. Its one run, on a shared machine with no memory touched beforehand, passed
with a p99 of 35 ms, a worst second of 55 ms and 13.1 µs.

![Each second's p99 wait, at the baseline and now](fleet-p99.svg)

**The run that missed** was like the others until 41 s, and then had seconds of 34 to 114 ms. That is when merges begin, and is also how a slow spell of the disk looked in the runs where we sampled it. A
minute holds only the start of the first merges. Left running, this load would write about 1,000 MB/s, merges included, so we do not claim that one such disk could keep it up for hours.

**Where the CPU goes**, in µs a report, from 10 s of a run at `1715188` with merges due:

| Thread | Ours and libraries | Kernel | The largest parts |
|---|---|---|---|
| The loop | 4.7 | 3.0 | Receiving datagrams 1.4, TCP 0.9, copying 0.6, TLS's cipher 0.5, sending acks 0.25 |
| Cuts | 2.2 | 0.7 | Fetching records in order 0.9, the page cache 0.4, the running hash 0.24 |
| The log | 0.3 | 0.6 | |
| Queries | 0.35 | 0.25 | |

Nothing else is over 0.25, so no one change would reach 8. [The journal](sessions-on-followers.md) has what we tried. At the brief's own 833 reports/s a server, wake-ups
dominate, and a report costs about 59 µs: see [the beat](the-beat.md).

### The highest rate

**400,000 reports/s is the highest that held a p99 of 250 ms for a whole minute.** The one disk seems to be the limit. These are single runs of `fleet.toml` with every period divided, and a smaller `audit`.

| Reports/s | Commit | A typical second's p99 at first, ms | Until the disk slowed, at | The whole minute's p99, s | Verdict | Peak memory, MiB |
|---|---|---|---|---|---|---|
| 500,000 | `1bc2dae` | 40 | 35 s | 14.9 | Passed | 897 |
| 600,000 | `1bc2dae` | 41 | 28 s | 28.1 | **Failed**: reports were still queued 10 s after the end | not read |
| 800,000 | `1715188` | 47 | 20 s | 40.7 | **Failed** | 883 |

So the servers carried twice the fleet within 50 ms, for the first 20 s of one run. But that writes 1,200 MB/s, and after 20 to 25 GB the VM's disk fell to about 420. We sampled the disk only in the last run, and take the others to be the same.

## Failures, bursts and keys

These are all the runs at `1bc2dae`, of the unmodified files. Every one passed.

| Workload | | Aim | Measured | Verdict |
|---|---|---|---|---|
| `surge.toml` | Power loss, worst second's p99 | 3 s | 1.40, 1.40 s | Met |
| | Dead site, worst second's p99 | 3 s | 1.45, 1.44 s | Met |
| | 12 million backlogged reports cleared | 20 s | 27.4, 46.1 s | **Missed**, by 7 and 26 s |
| `storm.toml` | Calm p99 | 250 ms | 231, 231 ms | Met |
| `handshakes.toml` | 2,000,000 handshakes | 60 s | 41.1 s | Met |
| `rekey.toml` | Worst second's p99 | 250 ms | 38 ms, with no handshake | Met |
| `upload.toml` | 5,000 reports over a 100 ms link | 10 s | 3.6 s | Met |
| `slow-disk.toml` | Time with p99 over 250 ms | 10 s | None: 124 ms before the fault, 128 during it | Met |

**The backlog waits on the disk.** It is about 12 GB of writes on top of the usual 450 MB/s. Where we sampled it, at `1715188`, acks ran at up to 3 million a second, then stood at the fleet's own 400,000 for the 9 s that the disk was
slow, and the backlog took 27.1 s. Meanwhile other vehicles wait too: the worst second's p99 was 1.8 s in that run, and 6.2 and 19.0 s in the two above. No run has met the aim. Earlier designs took 21, 27, 39, 42, 45 and 53 s, so the disk
varies more than they did. The surge cost 10 to 11 µs a report, and 836 MiB at most.

The storm has 860 reports/s a server, close to the brief's shape, and cost 87 and 82 µs a report. Its worst second's p99 is 21 s, since shards with two replicas cut off and a third restarted wait for the heal.
The final code, `4b24fbb`, on a shared machine, passed it with a calm p99 of 233 ms, and took 3.6 s over the upload. [Fault runs](fault-runs.md) lists the runs on a busy machine, failed ones included.

## Beside other stores

The peers' harness that came with the brief (`peers/run.py`, which is not in this repository), with five replicas, 2,000,000 sessions and 100 B reports:

```text
run.py pg --lanes 16 --secs 4 --runs 3 --pg-conf max_wal_size=8GB
run.py nats --shards 8 --runs 3 --kill 0
```

They ran on the same VM as the table above, straight after it. Its host was busy meanwhile, so the figures in brackets are the best of three from an earlier, quieter VM. They do storage alone, with no
datagrams or session keys, in bursts of 4 or 5 s.

| | Acks/s, thousands | CPU µs an ack | p99 at that rate, ms |
|---|---|---|---|
| PostgreSQL 15, tuned, flat out | 305, 308, 324 (361) | 37.9, 38.7, 38.8 (36.1) | 74, 72, 68 (56) |
| at half of that | 152, 154, 162 (180) | 58.0, 57.0, 59.4 (54.2) | 75, 60, 71 (49) |
| NATS 2.15.1 JetStream, 8 streams, flat out | 97, 96, 107 (127) | 185, 193, 178 (154) | 339, 401, 303 (237) |
| at half of that | 46, 46, 52 (60) | 242, 235, 240 (215) | 1,888, 1,781, 1,720 (1,620) |
| Ours, `fleet.toml`, 60 s | 400 | 11.0, 11.5, 11.2 | 74, 33, 33 |

Our worst run takes 32% of the CPU of PostgreSQL's best on either, against an aim of 50%: **met**.

## 480 servers on one machine

`wide.toml` and `narrow.toml`, three runs each, alternately, at `1bc2dae`. All passed. During the first run the VM's host was busy, and its cores waited 387 s in all.

| | Aim | `wide.toml` | `narrow.toml` | Verdict |
|---|---|---|---|---|
| Calm p99, ms | 250 | 237, 221, 215 | 216, 214, 215 | Met |
| Messages between servers a report | 15, and 1.5 × narrow | 4.28, 4.24, 4.28 | 3.84, 3.84, 3.83 | Met: 1.1 × |
| CPU a report, µs | 1.5 × narrow | 634, 569, 553 | 459, 362, 437 | Met by the medians, 1.30 ×. The pairs are 1.38, **1.57** and 1.26 |
| Peak memory of any server, MiB | | 40, 38, 38 | 34 each | |
| All ready, s | 60 | 9.5, 6.7, 7.5 | | Met |
| The flap's worst second, p99, ms | | 1,450, 369, 356 | 261, 259, 261 | |

The calm p99 has little margin, and needs the whole machine. It is 145 to 175 ms before the flap, and about 250 after it, when 30% of vehicles are far from home. On a shared machine,
`d3e6f3b` had 284 ms beside other work, and the final code, `4b24fbb`, had 209.

**An idle server** in a group of 480 takes 0.45% of a core and 31 MiB, against aims of 1% and 64 MiB: met. That is the median over 30 s of `wrenfield up --sites 60 --servers-per-site 8 --vehicles 0`, at `1715188`, on a shared
machine, once every server had connected to every other. While they were connecting it was 0.61%. One server took 2%, as the control group's leader would, since all the others check in with it. None passed 36 MiB.

## With age

```text
cargo run --release -- age --out age      # about 3 minutes and 7 GB, which it deletes
```

Five real servers, and one shard's share of the fleet: 4,167 vehicles. They send **102 million reports** through the ordinary protocol, with
payloads of only 8 random bytes to spare the disk. A shard that quiet cuts once an hour, so the benchmark calls for 719 cuts and leaves the last
hour in the log. The cuts merge into 24 segments (no hour of the 30 days has over 26), about 1 GiB a replica. One vehicle has been
parked since the first hour. Then the vehicles report every 5 s while the rest is timed.

The first column is at `b3213cd`, on 16 cores of a shared machine. The others are the two earlier runs, before cuts were reworked, with the machine's load average.

| | Aim | Now | Load 40 | Load 185 |
|---|---|---|---|---|
| Restart of a follower, until healthy, trusted and up to date | 10 s | 0.8 s | 0.8 s | 1.9 s |
| of the leader | 10 s | 0.8 s | 0.9 s | 1.7 s |
| of all five | 10 s | 2.2 s | 1.8 s | 2.4 s |
| Peak memory of any server, through the filling too | 1 GiB | 101 MiB | 114 MiB | 95 MiB |
| Query, median / longest of 50: an active vehicle's last 100 | 50 ms | 10 / 16 ms | 6 / 10 ms | 10 / 36 ms |
| with the page cache emptied before each | | 10 / 15 | 8 / 21 | 32 / **173** |
| the parked vehicle's last 10 | 50 ms | 10 / 15 | 6 / 12 | 14 / 48 |
| with the page cache emptied before each | | 10 / 16 | 7 / 22 | 20 / **209** |
| an active vehicle's *first* 10 | | 11 / 18 | 8 / 17 | 12 / 46 |
| with the page cache emptied before each | | 30 / 39 | 36 / 85 | 237 / 932 |
| Rebuild of a replica on an empty disk | | 17 s, 57 MiB/s | 17 s, 57 MiB/s | 43 s, 23 MiB/s |
| Wait for an ack meanwhile, p50 / p99 | | 83 / 133 ms | 45 / 73 ms | 60 / 786 ms |
| while the leader restarted, for comparison | | 82 / 130 | 45 / 70 | 57 / 155 |

Restarts follow a SIGKILL, with the server's files dropped from the page cache. While all five restarted, the p99 wait was 2.9 s. Every aim is met now, and a rebuild does not show in the waits, which are longer only because the beat is. In the last column, while another
benchmark wrote 22 GB to the same disk, queries that had to read it missed by up to four times, and the rebuild slowed acks.

- **A rebuild** is held to `tuning.repair_mib_per_s`, 64 by default. It follows bytes, not reports: a month at the brief's 833 reports a second of
  120 B is 275 GB a shard, or 75 minutes at the rate above, and a server holds five. Until then the shard has four replicas.
- **What still grows with age** is reading an active vehicle's *old* reports, which looks in each later segment: about 0.1 ms each from the page
  cache and 1.3 ms from this disk. That month would leave about 90 segments.

## At 1,000 servers, in simulation

```text
cargo run --release -p wrenfield-simulation --example large      # about 2 minutes of one core
```

The real server logic in 125 sites of 8, with 500 vehicles, up to 35 ms one way, and every promise checked throughout. It counts frames and their
bytes, without TCP or TLS, and knows nothing of CPU. One seed, before the beat was last changed; times are simulated, to the next 250 ms.

| | Takes | Median server sends, a second | Control leader sends | and receives |
|---|---|---|---|---|
| Founding, until all are healthy | 1.75 s | 151 frames, 9 kB | 764 frames, 1.3 MB (the busiest server) | 819, 174 kB |
| Idle | | 104, 6 kB | 919, 54 kB | 918, 58 kB |
| A forced rekey, under reports | 0.25 s | 168, 10 kB | 1,568, 86 kB | 1,952, 111 kB |
| A new server, until all have heard | 1.25 s | 109, 88 kB | 1,041, 3.3 MB | 1,473, 74 kB |
| A dead site, until its replicas are rebuilt and all have heard | 2.75 s after the 10 s allowed it | 106, 38 kB | 1,108, 1.3 MB | 1,244, 67 kB |

The dead site's shards were nearly empty, so that is the time to decide and swap, not to copy. A rekey costs the server that takes the command
one frame to each shard and one back.

**At ten times the brief** (4,800 servers; reasoned from these figures, not run) an ordinary server's calm traffic is the same, since it talks to
a few dozen peers. **The directory would give out first**, because every change copies all of it to everyone:

| Servers | 480 | 1,000 | 4,800 |
|---|---|---|---|
| The directory, measured | 48 kB | 102 kB | 516 kB |
| One change, over the whole group | 23 MB | 102 MB | 2.5 GB |
| Planning after a change, measured, on the loop that carries the control leader's reports | 3 ms | 9 ms | 69 ms |

One dead site made 7 to 14 versions, and a group of that size would seldom be without some change. Sending differences would cure it. Next are
the links: dialling one cold peer a second would take 40 to 80 minutes to warm 4,799 of them, so flaps would meet cold ones. The control
leader's 4,400 check-ins a second come last. [The journal](a-thousand-servers.md) has what was already fixed.

## On separate machines

**The full size ran, and met every aim: 480 servers on 480 machines in 60 sites, with 2,000,000 sessions and 400,000 reports/s, for five minutes through
the brief's three failures.** That is one run, the only one we made at this size. We then ran 120 and 30 servers with the same binary (`98795b3`) on some of the
same machines. The beat and the cuts changed afterwards, so we ran 120 once more at `cc7b2bf`, on new machines, and it too met every aim. [deploying.md](../docs/deploying.md) has the commands.

Each server had its own one-core virtual machine, with 1,500-byte packets and 6 ms between any two machines of a region. The full size had eight regions,
30 to 70 ms apart; the others had three and two, 70 ms apart. Drivers sat in their vehicles' regions, each with its own router, and added no radio link's delay or loss.
Traffic passed through a tunnel that ran on the same core, processors may differ by up to a factor of two between machines, and a sync took under a millisecond, which flatters the waits.

The load is [`workloads/regions/`](../workloads/regions): 833 reports/s a server on average. The busiest sites have half as much again, and one site in five is cold.

| At | Failure |
|---|---|
| 60 s | 30% of sessions move to the cold sites of every region within 1 s, and captured packets are sprayed as 50 copies each |
| 130 s | Two sites are cut off for 20 s, or twelve at the full size. Meanwhile another loses power, a rekey is issued, and one more server loses power and its disk |
| 240 s | One of the busiest sites goes silent and loses power. It stays dead, and its disks are not read |

| | Aim | 30 servers | 120 servers | 480 servers | 120 again |
|---|---|---|---|---|---|
| Commit |  | `98795b3` | `98795b3` | `98795b3` | `cc7b2bf` |
| Sites × servers |  | 10 × 3 | 15 × 8 | 60 × 8 | 15 × 8 |
| Reports due, all acknowledged |  | 7,497,347 | 29,999,542 | 120,003,855 | 29,999,542 |
| Checks held, on the merged records and disks | 12 | 12 | 12 | 12 | 12 |
| Calm wait, p50 / p99, ms | p99 ≤ 250 | 44 / 79 | 48 / 82 | 53 / 93 | 68 / 106 |
| Flap: handshakes | 0 | 0 | 0 | 0 | 0 |
| Flap: worst second's p99, until 10 s after it is undone, ms | ≤ 1,000 | 204 | 212 | 401 | 205 |
| Flap: longest wait, s |  | 0.25 | 0.35 | **41.6** | 0.32 |
| Rekey and partition: longest wait, s |  | 22.4 | 23.0 | 23.3 | 23.4 |
| Rekey and partition: handshakes |  | 8,955 | 42,636 | 189,496 | 41,680 |
| Dead site: longest wait, with routes that take 1 s, s | ≤ 3 | 2.46 | 2.53 | 2.48 | 2.47 |
| Server CPU a report, faults included, µs |  | 93 | 106 | 114 | 59 |
| CPU from outside: the median machine in calm, % of a core |  | 55 | 68 | 82 | 39 |
| The same, µs a report |  | 660 | 820 | 980 | 470 |
| Messages between servers a report |  | 0.55 | 0.91 | 0.93 | 0.70 |
| Bytes between servers a report |  | 717 | 760 | 755 | 750 |
| Datagrams / bytes on the vehicle link a report |  | 2.23 / 258 | 2.16 / 245 | 2.06 / 224 | 2.16 / 246 |
| Peak memory of any server, MiB |  | 235 | 247 | 279 | 246 |
| Queries that failed |  | 265 of 9,038 | 631 of 36,171 | 2,614 of 144,162 | 639 of 36,171 |

**A report's cost hardly depends on the size of the group.** From 120 to 480 the servers take 8% more CPU a report, 2% more messages and no more bytes. We put the step from 30
down to larger sites: a receiver forwards to each leader in its own, so to eight where there were three.

**The later commit takes 13% less CPU, and waits longer in calm.** We put most of the fall from 106 to 59 µs down to faster machines. To compare like with like we played
[`flap.toml`](../workloads/regions/flap.toml) with each binary in turn, on the same 30 machines: 20 s of calm, 20 s of flap, and 10 s after it.

| Three runs each | `98795b3` | `cc7b2bf` |
|---|---|---|
| Server CPU a report, µs | 60, 61, 58 | 51, 53, 52 |
| CPU from outside: the median machine, about the flap, % of a core | 39, 40, 34 | 36, 30, 36 |
| Messages between servers a report | 0.67, 0.67, 0.67 | 0.55, 0.55, 0.55 |
| Calm wait, p50, ms | 42, 41, 42 | 60, 61, 61 |
| Calm wait, p99, ms | 76, 75, 76 | 103, 104, 104 |
| Flap: worst second's p99, ms | 201, 201, 191 | 200, 200, 201 |

That is the trade that [the longer beat](the-beat.md#spending-the-slack) was meant to make. From outside, the saving is within the spread of the runs.
At 120 the calm p99 rose by about as much, and we have not run 480 again.

**A few vehicles waited out the whole flap at 480**, under one report in a thousand. The network had failed to connect some pairs of machines, and one server in a cold site
could reach none of the five replicas of some far shards. We take that for the cause. Nothing was lost. Such a server now goes through a neighbour, which came after all these runs:
[the journal](the-full-size.md) has the evidence.

**The second failure stops some shards for as long as the partition lasts**, by design. With two of a
shard's replicas cut off and a third restarted, only two are trusted, so the shard waits. Vehicles kept their reports, other shards went on,
and the queue was normal 3 s after the heal. The handshakes all follow the rekey, from vehicles that did not collect a key within its grace; one
in eight reports only every 30 s.

**Some calm reports waited as long as a failure lasted.** A report counts as calm by when it was due, so one that is on its way as a failure begins is among them. In the table's order,
66, 321, 216 and 438 waited over 2 s, and up to 22.7 s. All were due in the last second before the partition or the dead site.

**CPU from outside** is what the host counts for the whole virtual machine, and is seven to nine times the server's own. The figure for 30 was read in the run before, on the same machines. At 480 in calm, the average machine counted itself 48% busy: 9% in the server,
20% in the tunnel, and the rest in the kernel and other processes. The host adds the hypervisor's work, and by its count the busiest machines were full. Some of the growth with size
is the test's own: every driver's router probes every server ten times a second, and at 480 each machine also pinged 25 others a second to keep tunnels open. Expect less
on real hardware, but size by the larger figure until you have measured it.

**CPU figures depend on the machines.** The same binary and 30 servers took 70 µs a report on another set. That run and the others, which also met every aim, are in
[the journal](the-full-size.md#other-runs).
