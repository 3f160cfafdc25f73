# Bugs 3290 to 3292: a late list erased later reports, and two smaller faults

Status: fixed, but for a limit of bug 3292. Found by a tester of [bug 3146](bug-3146-a-late-list-is-not-applied.md) and [bug 3163](bug-3163-some-readers-had-no-flag-after-a-blackout.md).

## 3290: the search went by dates alone

After an unsafe recovery the clocks were set back an hour, and the van reported again. The list then turned up. The new report's date was before the lost span, so `--repeat-endings` erased it, and exited 0.
Clocks that had been fast before the loss could likewise have spared a report that the erasure covered.

| Option | Outcome |
|---|---|
| Check that the van's dates only rise | They do, if its last report before the loss is older than the step |
| Ask for the millisecond at which the span ends | It finds the first time that this date came, which may be before the loss |
| Go by group time alone | After a cold start with slow clocks, a later report's can be below the erasure's |
| **Have dates and group times agree** | Chosen. Otherwise the erasure is named, with exit 1 |

No call gave a report's group time, so a query now takes `saved_by`. The daemon already has those times, and no format between servers has changed.

The test is `histories/endings_that_a_recovery_cannot_take.py late stepped`.

## 3291: a revocation kept its van's next key out

A stolen tracker is revoked, and then replaced. A late list repeated the revocation, and then passed over the new key, since the van was revoked. The command exited 0, and the new tracker was refused.
Entries are now taken from the latest key back. A van that was revoked before the command ran stays so, since that may have come last, and a note says so.

The test is `histories/list_of_endings_outlasts_the_disks.py late`.

## 3292: firmware of 0.1.0 missed half of all large losses

Its 16 bits were read as the count nearest to the session's. So a van that had lost 32,768 to 65,535 reports seemed to be behind, even if that put its count below zero. A snapshot from the day before can lose so many.

A van is behind by what it has in flight, or by what it had released of a backlog before a reboot. The bits are now read as at most 4,096 behind. That misses one large loss in 16, and no rule can miss none.
The price is a false alarm from a van that rebooted further into a backlog, and whose next word follows a blackout. An operator can clear that, and a missed alarm leaves no trace.

The test is `old_firmware_is_ahead_unless_it_is_just_behind`.

## Two tests had stopped meeting their race

With no archive, a call now waits for every voter. In `late_command_undoes_a_later_one.py` and `command_that_timed_out_acts_later.py` one voter's link is the one that holds the late copy, so that wait outlasted the copy: a revocation took 2.3 s, on a link that lagged by 1.8 s. Both now send `Prefer: wait=0`.
