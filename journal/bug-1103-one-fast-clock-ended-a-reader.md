# Bug 1103: one server's fast clock ended a reader that had not expired

Status: fixed. Found by a tester of readers' clients.

A server gave a final 403 by its own clock alone. It still refuses such a key, but with 503 if the group's date says that it has time left, so that clients ask another.
The test is `one_fast_clock_ends_a_reader_that_has_not_expired.py`.

The first fix also gave a 503 for a moment at each true expiry, since the API's copy of the group's date trails the clock. `a_reader_expires_on_connections_that_are_open_and_on_new_ones` met that in one run of three. The refusal is now final from 5 s before the expiry by that copy, once the server's own clock has passed it.
