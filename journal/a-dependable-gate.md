# A dependable gate

Three of five whole runs of `.ci/run` were refused, each by one to three jobs of about 1,100. For 19 runs of 20 to pass, a job may fail once in 21,000.
No job is repeated, and no limit was eased. [The whole runs](whole-runs-of-ci.md) have a page of their own.

## What refused the last run

One job met bug 3017. The two others were the cases of `answers/export_hides_a_lost_parent.py`, whose logs were not kept.

The script added five servers, slept for 20 s, waited for `healthy`, and chose its victims from shard 0's placement. But replicas move one at a time, and the group
is healthy between moves. With half of all syncs slowed by 100 ms, moves were still going on after 20 s. With the sleep also cut to 2 s, the victims were chosen in
mid-move, a voter that the script had not counted kept the reports, and a step that both cases share failed. That is a race, and it fits. We cannot prove that it was the one.

Our first guess was that bug 3017 had stopped the split. With slow syncs, the split ended in all six runs.

The case was also weaker than it looked. Other shards had voters on the lost servers, and in five runs of six it was one of their losses that refused `export --since`.
It now has one server a site, so that nothing moves, and reads only shard 0.
