# Bug 1140: a wrong clock made `erase` fail

Status: fixed. Found by a tester of the fix of bug 906.

If a result was dated over five minutes after the asked server's clock, `erase` got 409 and erased nothing, not even reports.

**Cause.** The server compared `commands_before_ms` with its own clock. But `erase` takes that date from the mailbox, where another clock wrote it.

**A first fix that was not enough.** No date was refused, and the shard kept each vehicle's greatest. If fast clocks had given that one, then until it passed, every further erasure destroyed later results. So did a restore of a shard that came of a later split, which had no record of the erasure. And a call with no date missed a result that was dated ahead.

**Fix.** Dates can go back, and group time cannot. So an erasure means a letter only if that is dated before its bound, and also changed no later in group time than the erasure first came. A repeat is known by its two bounds, and no longer by comparing dates. Children inherit erasures of mail, in a restore too. `erase` looks at the mailbox again after its question.

To keep a mailbox's dates from going back was rejected: one wrong clock would then misdate a vehicle's results for as long as it had been ahead.

**Cost.** A program that gives the same `below` and the same far-off `commands_before_ms` twice erases nothing the second time. If a restore has lost the erasure, its repeat is a first call, and takes all that is dated before its bound.

**Tests.** `commands::an_erasure_that_fast_clocks_dated_spares_later_mail` and `an_erasure_without_a_date_takes_a_result_that_fast_clocks_dated` in the simulation. `erase_is_refused_after_fast_clocks.py` and `restore_destroys_mail_from_after_an_erasure.py`.
