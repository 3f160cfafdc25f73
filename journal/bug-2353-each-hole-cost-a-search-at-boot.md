# Bug 2353: an undated backlog cost a search of the whole flash for each lost report

Status: fixed. Found by a tester of vehicles, in the fix of bug 2242.

That fix looked for the last dated report by asking for each in turn, and each hole is a search of the whole flash. It all fell in one call after every boot, which a watchdog might never let end.

`Outbox::last_dated` now finds it, and flash does so in one pass over the sectors in use. A limit on how far to look back would have brought bug 2242 back.

These are the megabytes that the longest call read from a chip of 256 KiB:

| | Before bug 2242's fix | With it | Now |
|---|---|---|---|
| 4,000 undated reports | 0.13 | 1.7 | 0.26 |
| and one ruined sector | 0.71 | 37 | 0.71 |
| 300 dated reports, on a chip that stops answering | 5.5 | 179 | 5.5 |

The test is `a_boots_first_date_takes_fewer_reads_than_the_boot_however_many_reports_are_undated_or_lost`.
