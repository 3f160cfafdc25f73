# Bug 1763: the repeat of a setting that a restore lost replaces a newer value

Status: open. Found by a tester of the fixes.

The restore has lost the key, and the repeat is signed anew, so it is the value that was signed last. Only the vehicle knows better, and it may be out of reach. To replace no setting for 30 days after a loss would fill parked vehicles' mailboxes. No fix was built.

The test, which is expected to fail, is `commands::known_issue_1763_the_repeat_of_a_setting_that_a_restore_lost_replaces_no_newer_value`.
