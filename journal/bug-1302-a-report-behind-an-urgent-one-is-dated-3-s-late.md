# Bug 1302: a report that follows an urgent one within a second is dated up to 3 s late

Status: open. Found by a tester of the promises.

The promise is 2 s. Such a report is dated in the next second, which is how its order outlives a reboot (bug 846). Its age then loses a second more to each rounding.

| Option | Why not |
|---|---|
| Take off no second for a report with that date | One that was truly made in that second would be dated too early |
| Keep the order only in RAM | After a reboot `--newest` would be wrong, which is worse |
| Mark it in the top bit of its date | Release 0.2.0 would read that flash as 68 years ahead |

A fix needs a new kind of record in flash. The test, which is expected to fail, is `known_issue_1302_a_report_that_follows_an_urgent_one_in_its_second_is_dated_within_two_seconds`.
