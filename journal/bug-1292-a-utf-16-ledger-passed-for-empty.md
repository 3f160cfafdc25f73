# Bug 1292: a `vehicles.csv` in UTF-16 passed for an empty one

Status: fixed. Found by a tester of operators' tools.

In big-endian order with no mark its first byte is 0, which is how an unfinished enrolment begins. So `register` registered nobody, and exited 0 with a note.
Such a line is now refused as not UTF-8. A bad last row with no line end still gets only the note, since a crash can leave just that. The test is `utf16_is_refused_and_not_taken_for_an_unfinished_enrolment`.
