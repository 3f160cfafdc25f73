# Routes that leave in 100 ms

## The problem

Most of a failure's wait belongs to the vehicles of the dead receiver, which get no ack until routes move. Deployed firmware can do nothing about that.
[Routes took](real-anycast.md#measured) 0.33 s to leave a killed process, 0.92 s a dead machine and 1.37 s a paused process.

The floor is the longest silence that a well server keeps, plus a BGP update, which takes a few milliseconds within a site. An exit and a stop need no silence at all.

## Noticing a pause

| Option | Outcome |
|---|---|
| Probe five times as often | Each probe wakes an idle server. Answers wait for the batch interval and behind vehicles' datagrams, so an overloaded server would look dead |
| Watch the process, by a `pidfd` and `/proc` | It sees an exit and SIGSTOP, but no loop that hangs, and the announcer does not know the pid |
| Beats from a thread of their own | They would go on while the loop hangs |
| Beats from the loop's own turns, each of which promises the next | Tried. A server with few vehicles sleeps for up to 100 ms, so a pause took 128 ms at the median and 155 at most |
| The same, and a turn every 20 ms while it has vehicles (chosen) | See below. An idle server sends one more datagram a tick, and wakes for none |

Once a beat is 5 ms late the announcer tries the port, which shows an exit. It counts only the time for which it ran itself. A server that sends no beats is judged by probes, as before.

## Not flapping

A hold-down that grows is the usual damping, and we rejected it by argument. In an overload every server would be held down, and the first to return would get the whole load.
So the patience grows instead, to twice the longest stall of ten minutes. A false alarm at least doubles it, so stalls of up to 1.2 s move a route at most five times, and then the announcer is as slow as it was before.
Whether a starved server should stay out is left to `server/src/slow`, which compares it with its peers and has a cap.

BFD cannot be told to be patient for a while, so BIRD gets a real-time priority. At first we relied on BIRD's own hold-down too, which doubles from 1 s to 30.
That left [no route when every host stalled](bug-3370-a-stall-of-every-host-left-no-route.md), and stale routes have replaced it.

## Measured

With BIRD 2.0.12 in network namespaces, a development build and a load average of about 65 on 32 cores. Times run from the fault to the last change in the routers' kernels, which `ip monitor` reports.
The earlier figures were polled, which added some tens of milliseconds. Each fault is noticed by one mechanism, so each row is that change's gain by itself.

| Fault, in six rounds | Median before | Median | Worst |
|---|---|---|---|
| A process is stopped with SIGTERM | 300 ms | 21 | 35 |
| A process is killed | 330 | 33 | 60 |
| All of a site's processes are killed | 340 | 45 | 147 |
| A process is paused | 1,370 | 91 | 151 |
| A machine dies behind a switch | 920 | 89 | 94 |
| A server is cut off from its peers | 760 | 547 | 601 |
| A site is cut off from the others | 900 | 581 | 634 |

A pause should take 55 to 75 ms. We think that the rest is patience, which this crowded machine's stalls had earned, but did not log it.
The last two rows miss the aim. They wait for the server to judge itself cut off, which this change left alone.

`testing/anycast/check --starve 30` starved one machine for 30 s in each of four ways. It ran once, before the turn every 20 ms was added.

| Starved by | Its router's routes changed in these seconds |
|---|---|
| Freezing the server for 150 ms in each 1.5 s | 0 and 1: it left, and came back for good |
| Freezing it for 60 ms in each 100 | None |
| 20 busy loops on the one core of the server, the announcer and BIRD | None |
| Freezing all three for 150 ms in each 500 | 0 and 3 |

The last row was measured with the hold-down. Without it, the first three rows came out the same, and the last machine's route stopped moving after about 2 s.
One that was frozen for 150 ms in each 5 s lost its route at each stall, and had it back 0.8 to 1.1 s later.

## The stand-in router

With `converge_s = 0` it gives a server up after four probes of 20 ms. That is as long as BFD or a missed beat takes, so we left it. It notices an exit no sooner than a pause, so for a kill the drill is a little pessimistic.
