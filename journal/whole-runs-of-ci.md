# Whole runs of `.ci/run`

The aim is that 19 runs of 20 pass, in 20 minutes on 32 cores. Every whole run is listed, passed or not, and none is repeated without a change.
[A dependable gate](a-dependable-gate.md) has the design.

| Commit | Machine | Minutes | Jobs passed, failed, skipped | What failed, and why |
|---|---|---|---|---|
| Before this work, with the fixes that followed 0.3.0 | 32 cores, data on disk | 48 | 1,112, 3, 30 | `compact` did not end beside slow syncs, which is bug 3017. Both cases of `answers/export_hides_a_lost_parent.py` failed, and their logs were not kept. That script [had a race](a-dependable-gate.md#what-refused-the-last-run) |
