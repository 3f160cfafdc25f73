# Bug 278: a restore that shares a slow clock with its store ends the lost span too early

Status: open. Found by a recheck of the fix of bug 246.

`restore` from the archive ran on the machine that held the folder store, whose clock was 25 s behind the servers'. The last backup was older than that. In the new group, a query by date of an acknowledged, lost report was answered with nothing and no error.

The span that may be lost ends at the date of the restore. The command checks that date against the store's clock and the last backup. Here the store's clock is its own, and a backup gives only a lower bound. No server runs yet, so it has no other clock to ask.

It needs a clock that is slow by more than the time from the last lost report to the end of the restore, and by less than the age of the last backup. Once the new group runs, `status` on that machine may say that reports are dated ahead of its clock, but the span is fixed by then.

## What a fix would take

Each restored shard would end its lost span at the later of the restore's date and the date of its first entry, which comes from the servers' clocks. That changes what a shard applies, so the simulation must come first. The date from which readers resume would then have to come from `bootstrap` or `status`, since `restore` prints it before any server runs, and the feed refuses a date inside the span. We have not tried this.

`restore_shares_a_slow_clock_with_its_store.py` shows it, and is expected to fail.
