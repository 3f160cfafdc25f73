# Bug 2041: after a restart, lines that an urgent one had passed were taken for newer

Status: fixed. Found by a tester of clients.

An urgent line passed a full outbox, and `send` was restarted amid the backlog. `--newest` gave an old line of the same second.

The urgent outbox's note says where the newer reports begin. An older report that was pushed afterwards moved that place only in RAM. Such a push now stores the note again, which costs a checkpoint.

The test is `a_report_that_is_pushed_late_is_not_taken_for_the_newest_after_a_reboot`.
