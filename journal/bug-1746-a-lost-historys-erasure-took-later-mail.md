# Bug 1746: a lost history's erasure took a child's later mail

Status: fixed. Found by a tester of bug 1643's fix.

If the shard had split since the unsafe recovery, a restore erased a result that came after the erasure. The child took its parent's erasure for one that it had missed, and so for later than all its mail.

A child now takes only the reports' numbers from such an erasure, and erases its mail by the date.

The case is `histories/restore_takes_a_lost_historys_endings.py disks split`.
