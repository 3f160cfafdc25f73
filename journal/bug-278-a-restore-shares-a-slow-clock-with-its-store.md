# Bug 278: a restore that shares a slow clock with its store ends the lost span too early

Status: fixed. Found by a recheck of the fix of bug 246.

`restore` from the archive ran on the machine that held the folder store, whose clock was 25 s behind the servers'. The last backup was older than that. In the new group, a query by date of an acknowledged, lost report was answered with nothing and no error.

The span that may be lost ended at the date of the restore. The command checks that date against the store's clock and the last backup. Here the store's clock is its own, and a backup gives only a lower bound. No server runs yet, so it has no other clock to ask.

It needs a clock that is slow by more than the time from the last lost report to the end of the restore, and by less than the age of the last backup. Once the new group runs, `status` on that machine may say that reports are dated ahead of its clock, but the span is fixed by then.

## The fix

Each restored shard now also counts as lost the dates from the restore's until the earliest that the new servers have given an entry. A query by date that touches them is refused, and so is a feed or an export that begins among them. The feed's refusal carries a cursor to the new group's first report. A shard serves neither until its first entry is applied.

Those are kept as dates, and not as positions, since the two groups' times need not run alike. The end is the earliest date of any entry, and not of the first, or a start with fast clocks would have new reports refused long after they were mended.

We did not exempt the date that `restore` prints. With a slow clock, an export from that very date would have been short.

It costs this. The time between `restore` and the first entries is refused even when every clock was right, so a reader that starts from the printed date needs `--skip-lost` once, and `restore` says so. Log entries go to version 12, a shard's state to 22, and storage's files to 12.

[Bug 330](bug-330-a-later-slow-clock-shortens-a-lost-span.md) has since narrowed which entries count.

If the new servers' clocks are slow as well, then no clock in the new group knows better, and the span still ends early.

`a_restore_by_a_slow_clock_has_reads_by_date_refused_until_the_new_servers_began`, in the simulation, and `restore_shares_a_slow_clock_with_its_store.py` fail without the fix.
