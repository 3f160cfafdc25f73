# Bug 38: a second restore purged reports that nobody had erased

Status: fixed. Found by the review of 7bb62ac.

A vehicle was erased at 100 reports in a history that was then lost. It had 10 in the copy, and saved 50 more. A second `restore --in-place` erased all 60.

It repeated the erasures of every backup in the store, and those of the first lost history's children count in numbers that had been given out again.

`restore --in-place` now takes endings only from the history in which the copies were taken, and from later ones. Earlier ones were repeated when that history began. The restoration records which history that is, so that an interrupted command goes on with the same choice. That changes the format of the directory.

`second_restore_erases_too_much.py` shows it.
