# Bug 1362: lines that waited behind a full outbox were dated when it took them

Status: fixed. Found by a tester of clients, by reading.

Their `made_ms` was late by the whole wait, and they passed for newer than an urgent line that had overtaken them.

`send` now dates each line as it reads it, and gives that time to `Client::push_all_at` or `push_urgent_at`. A line that is still in the pipe has no time that `send` could know.

The test is `a_report_that_is_pushed_late_keeps_its_time_and_is_not_taken_for_the_newest`.
