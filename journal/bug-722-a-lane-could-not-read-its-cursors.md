# Bug 722: a lane could not read its cursors after the broker restarted

Status: open. Found by `sinks/kafka/check` at `1e184f12`, which had passed on the same sink code a quarter of an hour before.

The check ended its stand-in broker with SIGTERM, and started it again. Lane 3 then said `cannot read the cursors from reports-cursors; trying again` 15 times, until the check gave up. No other lane said so.

Each try had written its mark, but a read of committed records never reached it. A transaction that stayed open in that partition would do this.
We suspect that the stand-in saved its partitions and its transactions at different moments, or that this is its known fault with aborted transactions, which `tests/rig.py` describes.
**Neither is confirmed,** since the broker's data had been deleted, so the sink is not cleared. The check is unchanged, and may fail again.
