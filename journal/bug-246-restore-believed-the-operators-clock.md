# Bug 246: a restore from the archive believed the operator's clock

Status: fixed.

Found by a tester of the operator's tools.

With the operator's clock an hour behind, a query of the lost span was answered with nothing and no error. With it an hour ahead, queries by date of new reports were refused for an hour.

The span that may be lost ends at the date of the restore, and that came from one clock with no check.

The command now writes an empty object in the new group's folder of each store, and reads the store's date from it. It stops if its own clock is more than 5 s from that, or more than 5 s before the latest backup. It checks before it copies anything and again when it takes the date, for which it uses the latest of those clocks. `--trust-clock` goes on when it is the store or the lost group that was wrong.

Ending the span at the new group's first entry would need no clock here. But `restore` tells readers where to resume before any server runs, and that date must be the end of the span.

A store whose clock is wrong now stops a restore until the flag is given. If a store has the same wrong clock as the operator's machine, as a folder on that machine does, only a clock from before the last backup is caught. That was [bug 278](bug-278-a-restore-shares-a-slow-clock-with-its-store.md), whose fix has the span run on to the first entry after all.

`restore_believes_a_wrong_clock.py` shows it with `behind` and `ahead`.
