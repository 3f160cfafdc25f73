# Bug 232: a search merged what it had found in different terms

Status: fixed. Found by review.

A server remembers for an hour which flushes have none of a session's reports. It joined neighbouring runs under the term of the last. So a flush that was never committed could vouch for the one that took its number in a later term, and a query would have passed over that one's reports. It also took a lower term for an earlier one of the same log, which is not so after a cut.

A run now has segments of one term only, and vouches only for that term. A search takes some 40 bytes more for each term that it passes.

`a_flush_that_was_never_committed_says_nothing_of_the_one_that_took_its_place` failed without the fix. It tests the findings alone. No run of a group has shown a wrong answer from this.
