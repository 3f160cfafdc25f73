# Bug 1003: the Python vehicle crashed on a held report after an urgent one

Status: fixed. Found by a tester of clients.

An urgent report took every report with it, even one that was pushed after it and was still being held. The count of held reports then exceeded the queue, and `islice` raised an error for a negative count.

It now takes only those that are due. The test is `test_a_report_that_is_held_after_an_urgent_one_stays_held`.
