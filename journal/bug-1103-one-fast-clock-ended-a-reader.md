# Bug 1103: one server's fast clock ended a reader that had not expired

Status: fixed. Found by a tester of readers' clients.

A server gave a final 403 by its own clock alone. It still refuses such a key, but with 503 if the group's date says that it has time left, so that clients ask another.
The test is `one_fast_clock_ends_a_reader_that_has_not_expired.py`.
