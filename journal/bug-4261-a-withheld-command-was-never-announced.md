# Bug 4261: the bridge never published a command that fast clocks had withheld

Status: fixed from group version 5. A tester of [bug 4041's fix](bug-4041-fast-clocks-undid-a-cancel.md) found it. 0.4.0 ended such a command as `expired`.

The bridge fetched while the clocks were fast, and found nothing. When they were right again no letter changed, so the feed named nobody, and the command stayed `queued`.

**The fix.** The sweep gives a mailbox's next letter a new number if the calendar shows that the clocks have been past its expiry since it last changed. That is a new kind of step, so it waits for the upgrade to be finalised.
A field in the fetch's answer would have helped only gateways that were rewritten for it.

**Test.** `gateways/bridge_never_publishes_a_command_that_outlasted_fast_clocks.py`.
