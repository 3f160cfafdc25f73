# Bug 485: trimmed retries met a gap until their packet was full

Status: fixed before any release. Found by [an independent check](audit-after-flow-control.md) of [flow control](bulk-on-credit.md), by reading, and then on real processes.

A receiver forwards a retry without the reports that a pending packet has. It counted a pending packet as having all its reports, even those that it had left out of that one.
So once a batch was lost, each retry leant on the one before, and each met a gap. That went on while verdicts took longer than retries, and each retry had a new report.
Nothing was lost or wrongly answered, but the vehicle had no ack until its packet was full.

A trimmed packet now counts only if what it left out is on its way too.

Five servers whose syncs took 1.2 s longer for 76 s served 200 vehicles, each making a report of 16 to 20 bytes a second. One server was paused for 3 s, and then killed and restarted. Each figure is from one run.

| Servers | The worst second's p99 |
|---|---|
| 0.1.0 | 39 s |
| d716e040 | 71 s, which was until the disks were quick again |
| With the fix | 22 s |

The test is `stalls/trimmed_retries_meet_a_gap_for_ever.py`.
