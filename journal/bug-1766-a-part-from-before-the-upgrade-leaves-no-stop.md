# Bug 1766: a part that 0.2.0 saved is saved again after a spell with a tracker

Status: open. Found by a tester of the fixes.

A gateway's session that was last written by 0.2.0 lacks the mark of bug 1366, so it leaves no stop if it is taken away before that gateway's next call.

Not yet tried: leave a stop for every key that has been used. Replaced trackers would then count against the limit of stops.

The test, which is expected to fail, is `gateways/part_from_before_the_upgrade.py`.
