# Bug 47: after an unsafe recovery, the feed skipped reports or gave two for one number

Status: fixed. Found by the review of 7bb62ac.

A reader had read further than the servers that were left. Its cursor stayed good, so it was given a second report for one number. With group time ahead of the clocks, it also skipped new reports.

A cursor named only its history, and an unsafe recovery does not begin one.

The shard now records where its log was cut, and a cursor carries the count of unsafe recoveries. One from before a recovery that has passed the last surviving report is refused as lost history, with the cut as the cursor to go on from. `--skip-lost` takes that. A reader that was only idle there is refused too, since nothing can say that it missed nothing.

`feed_skips_after_unsafe_recovery.py` shows both faults.
