# Bug 1577: a vehicle that goes back to 0.1.0 loses reports in its outbox

Status: open. Known from reading, and then shown with the real programs.

Today's `send` left three unacknowledged reports in its outbox, and 0.1.0's then ran. It said that damage had destroyed one, and exited 1. Given a new line as well, it cost two of the three. Today's `send` then delivered the third, out of order.
Going back to 0.2.0 loses nothing.

**Cause.** Release 0.2.0 added a kind of record, for a report with its time, and did not raise the outbox's version. Release 0.1.0 takes such a record for damage.

Both releases are fixed, so only what today's library writes can change. Only the last of these was built.

| Option | Why not |
|---|---|
| Raise the version now | Both releases know just one version. So 0.2.0 would refuse the outbox too, and a tracker that fell back to it would stop reporting |
| Keep the time in a record of its own | It takes 24 bytes and not 4, and 0.2.0 would send those reports without their times |
| [Write each dated report a second time](bug-1577-write-each-report-twice.patch), without its time | The test then passes with both releases. But `send` kept 10,035 of the longest lines, where it promises 20,000, and every tracker's flash would fill twice as soon |

Left to try: write the second copy only in a `DiskOutbox`, and double its file. That would mend `send`, though not firmware.

**Test.** `released/outbox_goes_back.py`, which is expected to fail. With `0.2.0` it passes.
