# A full link or a busy server is not a slow server

The remedies for slow servers fed the overloads that they were mistaken about ([bug 107](bug-107-three-overloads-outlast-their-causes.md)).

## Busy servers

A late loop was excused at 10,000 datagrams and reports a second, which is wrong for any machine but one. It is now excused while it gets over twice the datagrams
that it has usually handled on time. So a server that turns late under its usual load is ejected however great that load is, and one that has taken a dark site's vehicles is not.
A process that starts under three times the load knows no other, and has only the excuse of using most of a core.

After a pause of over a second a server is also excused for 3 to 4 s, unless it had another in the last 30 s.
`a_server_that_is_late_under_three_times_its_usual_load_keeps_its_work` and `a_server_may_catch_up_after_one_long_pause_but_not_after_each_of_many` fail without these.

## Narrow links

This is the scenario of `known_issue_107_servers_come_back_to_narrow_links_that_are_wide_enough`: 60 simulated servers, a squeeze of 3 s, and then links of 29 kB/s.
The mean need is 16, and the greatest 23. Each row is seed 1, over the 30 s after the squeeze. Small differences mean nothing: starting 3 s later moved a row from 40 elections to 48.

| | Out at the end | Elections | Most that one server sent, kB/s | Worst p99 in the last 10 s |
|---|---|---|---|---|
| Before | 17 | 91 | 87 | 9.1 s |
| A. A queue that is draining after congestion is no evidence | 13 | 39 | 62 | 7.2 s |
| B. A server whose links mostly lag sends no extra probes | 16 | 159 | 79 | 9.0 s |
| C. A trial only tops output up to what was needed, without bulk, and not in congestion | 4 | 69 | 42 | 8.6 s |
| A, B and C | 12 | 40 | 43 | 8.9 s |
| The same, with trials at 1.25 times the need | 8 | 48 | 51 | 9.2 s |
| A, B and C, and short frames wait for the tick in congestion | 4 | 63 | 33 | 1.4 s |
| **A, B and C, and they wait while most of the server's own links lag** | **4** | **44** | **31** | **1.0 s** |
| A, B and C, and they wait in either case | 4 | 36 | 29 | 0.9 s |

Holding frames is what ends the collapse. Without it a server's frames rose from 121 a second to 160, since late answers miss the frames that they would have shared.
A busy or starved loop holds none. We had guessed that suspicions were much of the traffic, but they were about 1% of it.

Trials now go by the last minute's output and not the last 5 s, which by itself changed nothing here. On three seeds the result is 3 or 4 out, 39 to 45 elections, and 0.5 to 1.5 s.

**The test still fails.** When a server that leads two logs is ejected, both go to one successor. Three logs really are too many for its link, so it is ejected in turn, and they move on.
We tried excusing such a stand-in for 20 s ([the patch](a-full-link-is-not-slow-stand-ins.patch)). Two servers were then out, after 5 to 9 elections. But the p99 was 6.9, 1.0 and 0.9 s
against 1.5, 0.5 and 0.8, so it lost. The cure is probably to give each log a different successor.

## What it cost

Each figure is a worst second's p99 in ms, from one run on a shared machine.

| | Before | After |
|---|---|---|
| `gray.toml`, side by side: late link, narrow link, slow disk, pauses | 1,884, 1,663, 334, 528 | 1,794, 1,531, 352, 509 |
| `outages.toml`: stop, kill, pause, partition | 195, 383, 479, 1,139 | 177, 383, 504, 1,114 |
| Its last fault, with three servers down | 1,778 | 2,589 |

Other changes lay between those builds. With that last fault alone, on builds that differed only in this, it was 2,768 before and 2,474 after.
A repeat without it had no second over 2,015. Three more, of both builds, were spoilt by other work on the machine and waited over 10 s.
So it is not settled whether that fault has become worse.

## Reads still flood narrow links

`wan-backlog.toml` ends with an audit by 256 readers at once. Reads are not on credit, so they fill the links and time out, and the drill fails on those timeouts.
Servers called themselves slow 21 times in that audit before these changes, and 12 times after. Shutting a shard's window while a page is overdue
([the patch](a-full-link-is-not-slow-overdue-reads.patch)) left 1,005 timeouts against 1,153, and was dropped. By reading, the first burst is let in before any page's size is known,
and a read that times out frees its place while its page is still on the link.
