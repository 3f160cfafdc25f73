# Bug 3152: a misread erases the finished record of an old inbox

Status: fixed, by [a survey before any erasure](no-erasure-before-a-read.md). Found by a tester, in 1 of 120 lives that took an inbox from an earlier release's C library to this one.

Release 0.2.0 finished a command, and the group had yet to hear the result. The first boot of this release misread throughout, and the group offered the command again. The next boot handed it over again.

**Cause.** Flash that shows no record is tried in its exposed slots. Later releases keep a finished record elsewhere too, but 0.2.0 kept one copy, in any slot.

**No fix was known at first.** Some slot must be written to tell new flash from a misread, and 0.2.0 used them all. But it need not be erased. The danger ends once the group has the result.

**Test.** `so_does_one_that_an_earlier_release_finished_whatever_the_misread`.
