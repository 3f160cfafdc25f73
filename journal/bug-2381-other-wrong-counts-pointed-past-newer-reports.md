# Bug 2381: three other wrong counts pointed past a newer report with no time

Status: fixed. Found by a developer, who looked for [bug 2351](bug-2351-an-uncounted-alarm-was-taken-for-the-newest.md)'s mistake elsewhere. Each gave an alarm as the newest after a reboot, since bug 2241's fix trusts the count.

| Cause | Fix | Test |
|---|---|---|
| Bug 2246's count was stored only if reports had followed the alarm. Those pushed after a power cut in its ack were then taken for older | It is always stored, and again if another alarm follows. With none, dates decide | `the_newest_is_found_after_a_power_cut_in_an_urgent_reports_ack_and_another_boot` |
| Giving up a lost report moved the others up, but not the stored count | It is stored again | `so_it_is_after_a_lost_report_is_given_up_and_another_boot` |
| A renumbering stored a count for an alarm that 0.2.0 had saved without one | That note is left as it is | `a_renumbering_makes_up_no_count_for_an_urgent_report_that_the_last_release_saved` |

Every urgent report now costs one more checkpoint in its own flash, where only some did. By reading, a power cut between giving up a report and storing the count still leaves the old count.
