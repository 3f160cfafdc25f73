# Bug 100: a split choked a narrow link

Status: fixed. Found by the review of 7bb62ac.

A split of 300,000 sessions over 20 Mbit/s stopped its shard for minutes, and sent them dozens of times.

Each child asked for 16 pages of 240 KiB, and asked for them all again every 300 ms. The queue delayed heartbeats, leaders were replaced, and each new one began again.

A child now asks for sessions by their place in order of id, and each entry says how many the log has, so a new leader goes on from there. What is asked for and not yet committed is held to
what the path has been seen to carry in its quickest round trip and 30 to 50 ms more (`shard/split/window.rs`). After a silence it asks again for one small page.
The window begins at 32 sessions. Between far sites it grows by half in each round trip, so by arithmetic 8,000 sessions at 100 ms take about 1.2 s, where they took a few round trips.
The formats of frames, entries and checkpoints changed.

| 102,400 sessions, in simulation | Took | Sent | Elections |
|---|---|---|---|
| 20 Mbit/s, before | 3.7 s | 20.0 MB | 17 |
| 20 Mbit/s | 2.9 s | 7.0 MB | 0 |
| 8 Mbit/s | 7.4 s | 7.7 MB | 0 |
| 3.2 Mbit/s | 21.4 s | 10.5 MB | 7 |

With real processes, the split of 300,000 now kept a report waiting for 20 s, and sent 54 MiB.

A first window of 128 sessions was too much for the narrowest link: it took 54 s, with 551 elections.

`a_split_over_narrow_links_sends_its_sessions_once` and `an_import_goes_on_from_where_the_last_leader_left_it`, in `simulation/tests/stalls.rs`, show it.
