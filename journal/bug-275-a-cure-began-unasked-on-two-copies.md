# Bug 275: a cure began unasked while only two servers had started on copies

Status: fixed. Found by a tester of the fix of [bug 258](bug-258-a-cure-changed-a-group-that-had-gone-back.md).

Two of five servers had started on cold copies. `rekey --fresh` asked nothing, recorded a cure, and did not end. `restore --in-place` then needed `--trust-earlier-backups`. Nothing was lost.

The command asked only once it knew that some log had too many copies to go on, and two servers cannot show that.

Now `rekey --fresh`, `root retire` and `recover` also ask if, at their last look, most of the servers that answer are on copies and have yet to join an era. So one copy that is cut off from a running group raises no question. No format changes.

`commands/cure_begins_on_two_copies.py` shows it for `rekey --fresh`.
