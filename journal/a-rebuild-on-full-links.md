# A rebuild and a backlog on full links

`wan-rebuild.toml` made others wait 548 ms against an aim of 500, and `backlog-on-finite-links.toml` took 101 s against 100.

## The rebuild

We suspected the copies of history. A trace of their credit showed otherwise: on the busiest link they had backed off to 2 Mbit/s, and its queue still stood at 70 to 100 ms.

- **A follower's catching up ignored its credit.** It may always be sent what was just proposed, but an entry goes whole, so each short proposal let out a long old one. Later proposals now pay for the excess.
- **The sources were put out of the routes as slow,** five times in one run, because copies are in no frame and did not count as bulk. Copies in both directions now do, and so do uploads to the archive.
- **Catching up rested by its own clock,** so it could take the copies' queue for distance. It now rests with all other bulk.
- **Copies competed with the log.** They now aim for 20 ms of lag, and not 40.
- **The lead went back the moment that the follower was near,** behind the queue of its own catching up. It now waits half a second.

A figure is others' worst second from 5 s after the crash, in ms. The busiest link was nearly full throughout each rebuild.

| | The whole workload | With a third of the time to write its history | With the crash at 90 s, and 38 s after it |
|---|---|---|---|
| Before | 548; 565 | | |
| Copies sent count as bulk | | 1,097 | |
| And entries are paid for | 548; 638; 440, [on a quiet machine](short-buffers.md#on-a-quiet-machine) | 487 | |
| And a shared rest | | | 460, and about 325 once the copies had the link |
| And 20 ms for copies | | | 507 as the lead moved, and then about 205 |
| And the lead waits | 468; 366; 479 | | 382; 468 |

All but the quiet runs had the dev profile on a crowded machine. They are too few to show what the last three changes gain by themselves.
In the runs of 460 and 382 the waits never fell, so the follower had probably not caught up within 30 s. Copies that begin behind a queue may take it for distance, and hold the log back. We did not trace that.

## The backlog

The busiest servers used under two thirds of their links in one sample. By our reading, a report that arrives at one server of a site and is led by the other meets three queues and may miss a batch, so it reaches 40 ms of lag while the links have room.
A gate now allows 60 ms on its own round trip. A lag that the leader reports is of one queue, and is still held to 40. These are the same three quiet runs.

| Target, ms | `backlog-on-finite-links`: cleared in, s; wait, ms | `wan-backlog` | `wan-short-buffer` |
|---|---|---|---|
| 40 | 102, 99, 99; 376, 407, 354 | 76, 69, 75; 307, 235, 236 | 123, 121, 121; 317, 366, 399 |
| **60** | 92, 89, 97; 376, 428, 448 | 75, 75, 75; 243, 339, 255 | 127, 128, 128; 366, **1,261**, 397 |
| 80 | 89, 89, 91; 468, 421, 432 | Not run | Not run |

In the run of 1,261 ms a server was put out of the routes as slow. So was one in a run at 40, with no such wait.

## Uploads to the archive

They are still not on credit. A part is 8 MiB, and the library neither paces a body nor shows its socket, so credit could act only between parts, long after one had filled the queue.
It would take an HTTP client of our own. The drill's store is not behind its links, so we have no figure for the harm.
