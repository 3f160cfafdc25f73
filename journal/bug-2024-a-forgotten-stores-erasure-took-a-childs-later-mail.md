# Bug 2024: a forgotten store's erasure took a child's later mail

Status: fixed. Found by a tester of restores.

It is [bug 1800](bug-1800-a-lost-erasure-took-later-mail.md), where the lost history is given as a store and the shard has split since the recovery.

**Cause.** The child took the erasure by itself. Its log has no record of the recovery, so only the date of the fast clocks bounded that.

**Fix.** Such a child takes it only from its ancestor, which knows where the history was given up.

**Test.** `histories/lost_erasure_and_mail_under_wrong_clocks.py later split stores`.
