# Bug 2101: a restore abandoned a command that an erasure had spared

Status: fixed. Found by a tester of [bug 2022](bug-2022-a-lost-historys-erasure-left-a-held-command.md)'s fix, which caused it.

A lost history erased a van, which spared its queued setting, and later replaced that setting. The restore abandoned it, so the van got neither value.

**Cause.** The restore ended any letter that was no longer pending in that history.

**Fix.** It ends only those that had ended there by the time of the erasure. One that the lost history has since forgotten stays held, since nothing says when it ended.

**Test.** `histories/lost_erasure_leaves_a_held_command.py spared`.
