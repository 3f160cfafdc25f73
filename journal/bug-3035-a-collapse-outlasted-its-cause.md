# Bug 3035: a collapse outlasted its cause

The collapse is fixed, and `surges` in the simulation has it. A death amid reboots still misses our aim of a worst second under 1 s.

Five servers hold 5.2 million vehicles, and the site of server 4 sends over half of 143,000 reports a second. A fifth of the fleet reboots, server 4 dies for 14 s, and later another site goes dark.
Links between sites lose one packet in 10,000. In one run of three, acks fell to a third and stayed there.

## Making it repeat

We held each server to three cores of a quiet 32-core machine, beside one process that spins, and read its threads and metrics each second. The first such run collapsed.
A fifth of the size on a crowded machine showed nothing, since the driver put its own hellos off by 22 s.

| Server 4, in thousands a second | Datagrams | Saved | Forgotten unanswered | MB/s to peers | Leads its shard |
|---|---|---|---|---|---|
| 59 s | 141 | 77 | 0 | 14 | Yes |
| 65 s | 202 | 41 | 0.3 | 7 | No |
| 68 s | 277 | 17 | 97 | 7 | No |
| 74 to 95 s | 264 to 342 | 0 to 2 | 90 to 221 | 8 to 14 | No |

## The causes

1. **Its loop waited for a core half of the time, so it gave its lead away,** to the first voter by number, which was the furthest. All its reports then had to cross one connection.
2. **That connection carried 7 MB/s,** which is what TCP makes of that loss over 27 ms. Stripes open only after three losses in about four seconds, and it had two.
3. **Fresh reports had no window,** so they queued. A receiver remembered 200,000 packets, which was 1.4 s. Once the queue was longer, every verdict was for a forgotten packet, and each retry was forwarded as new. The link stayed full, and saved nothing. This is the collapse.
4. **Two threads made about 8,000 handshakes a second,** and the dead server's neighbour needed 11,000. Dropped hellos came back, at up to 100,000 a second.
5. **Late answers made readers dial,** up to 1,900 connections to a server, and their TLS took a quarter of a core at the loop's own priority.

We had guessed at 4 and 5 from the code. They add waits, but neither stops acks.

## The changes

| Change | What it gains by itself |
|---|---|
| A window for each shard, once a queue stands (`overload/window.rs`), and memory for 500,000 packets | In simulation, a link that carries half of 7,900 reports a second saves 3,800 to 4,600, and forgets none. Without the window that fell to 850, and 77,000 were forgotten |
| A thread for handshakes on each core | The neighbour made 11,300 a second and dropped none, where cores were free |
| A hello that awaits its verdict is not worked on again | In simulation with slow commits, 50 reboots cost at most 65 welcomes, and not 156 |
| Slices of 0.5 ms for the loop and its helpers | On one core beside two spinning processes, the loop waited 18% of the time, and not 30% |
| Stripes open after one loss, if the socket then stays full and the path has no queue | Not measured apart |
| A swamped leader hands over to the nearest voter | Not measured apart |
| A loaded server that is short of CPU takes 200 new API connections a second | Not measured apart |

The window's first form closed while the oldest batch was late, and opened when the queue had drained. It saved as much, but its queue swung between nothing and five seconds. A limit by Little's law is steady.
On one seed in ten a vehicle still held its reports 13 s after the overload had ended, and the waitlist could ask for that long. To cap only the window's waits did not help, since it was catching up by then. So no vehicle without a backlog is asked for over 6 s.

## The result

| One run each, unless it says | Before | After |
|---|---|---|
| Three cores and a spinning process: the most reports queued | 2,974,000 | 144,000 |
| Those still queued 24 s after the load had ended | 950,000 | None |
| Acks a second with the site dark, of 143,000 | 39,000 to 56,000 | 140,000 and more |
| Unconfined: the worst second's p99 for the death; for the dark site | 1.7 to 9.5 s; 0.7 to 49 s, in three runs of 0.3.0 | 2.6 s; 0.79 s. In two runs with quicker failover too, 1.02 and 1.11 s; 0.61 and 0.53 s |

## What is left

- **Uniform overload.** On two cores each, a step from 150,000 to 600,000 reports a second, beside 15,000 queries, saved 425,000 to 680,000 before these changes, and was clear 10 s after its end.
  Afterwards it saved 365,000 to 557,000, but for two seconds at 155,000, and took 16 s. A third run saved as few as 317,000, and took 22 s.
  The hosts of the later runs withheld 20 times as much CPU or more, so we cannot say whether these changes made it worse. No such run collapsed.
  In that dip one server led five logs. A loop that waits for cores never runs for three quarters of the time, so it says that it has room, and is handed leads.
- **Queries hardly give way.** Their floor is one for each 64 reports applied, which is more than were asked.
- A copy of a report that comes by another path is forwarded whole. It costs the leader a look, and no entry.
