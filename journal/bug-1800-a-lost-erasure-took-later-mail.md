# Bug 1800: a lost history's erasure took later mail

Status: fixed. Found by a tester of bug 1643's fix, which caused it.

A van was erased while the clocks were fast, in a history that an unsafe recovery gave up. A restore that was given those disks destroyed a result, and abandoned a command, from after the recovery.
It bounded the reports by the recovery's position, but the mail only by the erasure's date. That position now bounds both.

The test is `histories/lost_erasure_and_mail_under_wrong_clocks.py later`.
