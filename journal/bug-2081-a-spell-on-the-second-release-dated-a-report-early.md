# Bug 2081: a spell on 0.2.0 had a report dated an hour early

Status: fixed as far as [bug 2080](bug-2080-a-return-to-the-second-release-lost-times.md) is, whose cause, fix and test it shares. Found by a tester of bug 1577's fix.

A tracker with no date fell back to 0.2.0, which found no time in the outbox, and began its clock again. Back on this release, the clock went on from the earlier reports, so what 0.2.0 had stored seemed an hour old.
