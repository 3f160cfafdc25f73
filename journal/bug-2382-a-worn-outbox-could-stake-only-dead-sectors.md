# Bug 2382: a worn outbox refused every push, since it would stake only dead sectors

Status: fixed. A tester of vehicles gave the lead, in the fix of [bug 2240](bug-2240-a-partial-misread-erased-the-outbox.md).

Both sectors of checkpoints were dead, and most reports had one wrong bit. So the chip had to prove that it answers, in a sector that showed no report. Once the ring had been round, only the dead ones did.

A half of the range that has no such sector now stakes one whose reports are all acknowledged. The head's is spared, since it may have the only mark. Two sectors at most are staked, as before.

The tester's script differed from the earlier library in 10 runs of 43, and now does in none of 35. By reading, a chip with one such dead sector in each half is still refused.

The test is `a_worn_chip_whose_only_sectors_without_reports_are_dead_still_takes_reports`.
