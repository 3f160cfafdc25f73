# Bug 1400: a full voter refused entries that would have fitted

Status: fixed. Found by a tester of new fixes. No release had it.

Two disks were full, with 1.5 reserves free. A third server was killed, or came back empty, so a commit needed a full one. It would not catch up, and the shard stopped.

The fix of [bug 806](bug-806-one-full-disk-stopped-shards-after-a-power-cut.md) charged each entry twice, for the log and for a flush, and kept a quarter of a reserve clear. But a flush waits for room by itself, and the log often has files to reuse.

An entry is now charged once, and only until the disk has been measured with it. A tenth of a reserve is kept clear.

If what they missed really does not fit, an empty disk beside two full ones waits until room is made. Release 0.2.0 could spend the last reserve, and then lost both full servers. A blank copy is not one of the three that must save beside witnesses, since its server's former machine could undo that.

`stalls/full_voters_refuse_what_would_fit.py` shows it. Our first test was simulated, and passed without the fix.
