# Bug 1801: a lost history's erasure left an earlier result

Status: fixed. Found by a tester of bug 1745's fix.

The result had been given while the clocks were fast, so it was dated after the erasure, and a restore revived it. Letters that both histories had now go by the erasure's own bound, as they did when it was made.

The test is `histories/lost_erasure_and_mail_under_wrong_clocks.py earlier`.
