# Bug 1591: a `vehicles.csv` in UTF-32 registered nobody, and exited 0

Status: fixed. Found by a tester of bug 1292's fix.

So did one in UTF-16BE with a blank first line. Each begins with a zero byte, which also marks an enrolment that has not finished. That fix knew UTF-16 only by its first four bytes.

A line is now wide text if zeros pad its characters anywhere, or its line end, or it has a byte of a byte order mark. The file is then refused, with the cause.

The test is `wide_text_is_refused_and_not_taken_for_an_unfinished_enrolment`.
