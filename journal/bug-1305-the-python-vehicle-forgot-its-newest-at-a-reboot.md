# Bug 1305: the Python vehicle forgot its last urgent report at a reboot

Status: fixed. Found by a tester of the promises.

The backlog that it sent afterwards had no pointer to that report, so `--newest` gave an old one. The application now stores `newest`, and gives it back with `held` and the rest.

The test is `test_after_a_reboot_a_backlog_still_leads_to_the_newest`.
