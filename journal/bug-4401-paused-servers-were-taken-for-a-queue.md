# Bug 4401: a vehicle took the late acks of several paused servers for a queue

Status: fixed. Found by storm 18. It came with the fix of [bug 4002](bug-4002-retries-kept-a-shared-link-full.md), and was never released.

A vehicle held its reports through about 26 s of calm. Several servers had resumed one after another, so their late acks came seconds apart. The vehicle took that for a link with a queue of 16 s, and waited accordingly.

**Fix.** A queue keeps its order, and paused servers do not. So an answer that a later packet's has overtaken no longer lengthens the estimate beyond that of a pause. The later packet must have gone an eighth of the round trip afterwards. Without that margin, the jitter of a radio with a round trip of 20 s passed for pauses, and copies added 4% to its bytes, against a bound of 2%. The Python example has no such margin. Paused servers that happen to answer in order are still taken for a queue.

**Tests.** Storm 18, and `servers_that_resume_one_after_another_are_not_taken_for_a_queue`.
