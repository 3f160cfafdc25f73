# Bug 1302: a report that follows an urgent one within a second is dated up to 3 s late

Status: fixed. Found by a tester of the promises.

The promise is 2 s. Such a report was dated in the next second, which is how its order outlived a reboot (bug 846). Its age then lost a second more to each rounding.

| Option | Why not |
|---|---|
| Take off no second for a report with that date | One that was truly made in that second would be dated too early |
| Keep the order only in RAM | After a reboot `--newest` would be wrong, which is worse |
| Mark it in the top bit of its date | Release 0.2.0 would read that flash as 68 years ahead |

Every report now has its true date. The order is kept in the urgent outbox's note instead, as the number of the first ordinary report that is newer. That note is written at each push for bug 1365, so this costs nothing more. If firmware goes back to 0.2.0, that passes over the note, and gives no pointer to that one urgent report.

The test is `a_report_that_follows_an_urgent_one_in_its_second_is_dated_within_two_seconds`.
