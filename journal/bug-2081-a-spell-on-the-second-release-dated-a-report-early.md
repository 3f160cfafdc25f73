# Bug 2081: a spell on 0.2.0 had a report dated an hour early

Status: ended by [a later design](unknown-is-not-gone.md): 0.2.0 now refuses the outbox.

A tracker with no date fell back to 0.2.0, which found no time in the outbox, and began its clock again. Back on this release, the clock went on from the earlier reports, so what 0.2.0 had stored seemed an hour old.
