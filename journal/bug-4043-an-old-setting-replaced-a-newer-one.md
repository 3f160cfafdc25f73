# Bug 4043: an old value of a setting replaced a newer one, a week later

Status: fixed. A tester of suspected faults found it.

A `send` that lived for 30 days never arrived. A newer value was done, and forgotten after 7 days. The first was then repeated, and the van took it.

**The cause.** An empty mailbox was dropped once all that it had forgotten had expired. Its floor, the latest date of issue among those, went with it.

**The fix.** It is kept until no older command can be alive, which is 30 days after that floor. So a vehicle that gets no more commands takes about 60 bytes of its shard's 32 MiB for 30 days, and not for 7.

**Tests.** `mailboxes/old_setting_returns_once_the_newer_is_forgotten.py` lets its days pass in a blackout, which [no longer ages anything](nothing-rests-on-a-date-alone.md). So
`a_mailbox_refuses_an_older_value_for_as_long_as_that_can_live` lets them pass while the simulated group runs.
