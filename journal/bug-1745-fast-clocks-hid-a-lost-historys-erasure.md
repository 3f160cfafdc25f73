# Bug 1745: clocks that were once fast hid a lost history's erasure

Status: fixed. Found by a tester of bug 1640's fix.

A restore revived reports that a lost history had erased. It looked for the first position with the erasure's date, and an earlier spell of fast clocks had one.

It now looks only from where the two histories parted, since all before that came first.

The case is `histories/restore_takes_a_lost_historys_endings.py store fast`.
