# A storm whose reader was slow

Storm 600101 fails at d2debf55 with "after 60s, the feed is stuck". The feed was not stuck, and the servers were not at fault.

Backlogs had given one vehicle about 14,000 reports, and one of the audit's readers had started again from the oldest. Such a reader asks for pages of 1, 500 or 4,000 bytes four times in five, and each must follow the last.
In the audit's 60 s it was given 531 pages with 13,225 reports, about nine pages a second throughout. Its last came 0.06 s before the limit.
In a trial with a longer limit, it caught up within 6 s more, and the storm passed every other check.

The test is unchanged, so that seed still fails at that commit, and other storms with long backlogs may too. The limit is in `audit_feed`, in `testing/simulation/src/readers.rs`.
An audit that demanded progress every few seconds would notice a stuck feed sooner, and would not depend on the backlog. Someone other than its author would have to check that it is as strict.
