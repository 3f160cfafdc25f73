# Bug 4201: seconds of fast clocks ended every pending command

Status: fixed, with [bug 4041](bug-4041-fast-clocks-undid-a-cancel.md). A tester of the core found it.

Three of five clocks were two days fast for 8 s. A confirmed command with a day to live was then `expired` for good, since the sweep went by the date alone.

It now ends only once the group has run for its life, or once a later command that has yet to expire waits behind it. [The rule](nothing-rests-on-a-date-alone.md) says why.

**Test.** `fast_clocks_end_no_command_destroy_no_result_and_lift_no_bar`.
