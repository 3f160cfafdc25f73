# Bug 182: a promoted rehearsal forgot what the real group had done

Status: fixed.

Found by a tester of the operator's tools.

Spare machines had rehearsed a restore in place. The real group then erased one van, revoked another and a reader, and was lost. The operator ran `restore --in-place` on the spare machines, as the rehearsal had said. It claimed that no backup said which vehicles were revoked. Given a list, it opened, served the erased reports, and let the revoked reader in.

A restore ignores the backups and erasures of histories before that of its copies. It took the rehearsal's history for the copies', and that is dated after the real group's. But a rehearsal runs beside the real group, and not after it.

A group that is shut, or open with a key that only servers trust, has served no real vehicle since the copies were taken. A restore of such a group now goes by the history that the earlier restoration names. That statement also records how many unsafe recoveries the copies had had, so that one which was rehearsed hides no erasure. Backups that a rehearsal wrote do not count as the real group's.

`promoted_rehearsal_forgets_the_real_group.py` shows it. No test covers a rehearsed unsafe recovery, or a rehearsal that was given a store.
