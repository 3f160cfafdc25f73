# Bug 4260: a standby that was told `passed` lost an equal report

Status: fixed. A tester of the first fix for [bug 4023](bug-4023-a-late-copy-had-a-report-saved-twice.md) found it. No release had it.

That fix took a passed part for a late copy if only one process had been given its position, and made no note. But a standby can repeat a part that another process stored. The answer gave it the position that the first had, and both were told `saved` there.

No position is now given without a note. Such a part is told `try_again` once, and `passed` if it comes again. That costs a standby one more call.

The test is the end of the simulation's `gateways::a_late_copy_of_a_lone_processs_part_makes_no_later_repeat_doubtful`.
