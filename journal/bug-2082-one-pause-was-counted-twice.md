# Bug 2082: a pause of several servers was counted twice

Status: fixed. Found by a tester of [bug 1783](bug-1783-a-paused-server-dated-reports-late.md)'s fix, which caused it.

With random servers paused for 3.5 s, 14 reports of 3,192 were dated 1.3 to 2.7 s before they were made.

A server that woke added its pause to a batch's ages, and passed the batch on under a stamp from before that pause. A leader that had been paused too added the same time again. Every batch now leaves by one function, which renews the stamp. The same trial then had none early of 4,575, and none over 2.7 s late.

The test is `a_batch_that_is_passed_on_after_a_pause_has_no_stamp_from_before_it`.
