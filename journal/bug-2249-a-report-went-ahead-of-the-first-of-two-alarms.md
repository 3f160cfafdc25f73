# Bug 2249: a report went ahead of the alarm that it followed, if a second alarm was waiting

Status: fixed. Found by a tester of vehicles.

An urgent report, an ordinary one and another urgent one were made in one second. The ordinary one was saved ahead of the first, so `--newest` gave the first alarm until the second was saved.

Only the last urgent report has a count of those that followed it. While several wait, a report now goes ahead of the first only if its date is earlier. The others are overtaken.

The test is `no_report_goes_ahead_of_an_urgent_one_that_it_followed_though_another_is_waiting`.
