# Bug 715: one starved server holds up backlogs, and keeps its vehicles

Status: open. Found by [running the target](the-target-on-separate-machines.md#targettoml-on-worse-machines) with one server whose host took five of its eight cores. No report was lost. There is no test yet.

**A sixth of the backlog took over six minutes,** where the rest took about one. That is the share of five shards, which is how many that server had.
By reading, a leader reports the lag of its slowest follower, up to a second, though no commit waits for it. So a follower that is always 40 ms late keeps bulk at its floor, even once it has been ejected.
One that is known to be slow should be left to catch up afterwards.

**It was in the routes for over half of the run,** though it took 100 to 900 ms to acknowledge. It was ejected five times, and after three of its returns it stayed for 50 s or more.
We think that stolen time counts as its own CPU, so that it passes for busy, which is no reason to leave. That was not traced.
