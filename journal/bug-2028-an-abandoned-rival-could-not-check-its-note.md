# Bug 2028: an abandoned rival could not check its note

Status: fixed. Found by a tester of restores.

A folder that was two rolls ahead restored a group with `--abandon-later-group`. `bootstrap` went ahead, and both restored groups served.

**Cause.** The restore left the rival a note, so `bootstrap` took it to be stopped. But the rival had never heard of the root that signed the note.

**Fix.** Such a group still counts as a rival, and so gets [bug 1748](bug-1748-bootstrap-missed-a-rival-under-an-earlier-root.md)'s refusal.

**Test.** `histories/abandoned_rival_is_two_rolls_behind.py`.
