# Bug 150: readers could still fill a server's memory

Status: fixed. Found by review of the fixes of bugs 72 to 95.

Two ways were left after bug 92. Four readers asked for pages of the feed on 2,048 connections at once, and the server grew to 2.7 GiB within 30 s. Two readers sent requests' bodies a byte at a time, and it grew by 990 MiB.

A page counted against its key's share only once it had been encoded, and the loop made pages faster than that. Each byte of a body counted as 1 KiB, but kept the whole buffer that it had been read into.

A page now counts from the moment that the loop gives it, and is refused with 503 if it does not fit. So a stream of vehicles no longer sets room aside. Each part of a body is copied, and a request's head may be 16 KiB, not 64.

`pages_that_wait_to_be_encoded_count_against_their_callers_share` and `answers/dribbled_bodies_fill_memory.py` show it. In the second, the server now grows by 26 MiB.
