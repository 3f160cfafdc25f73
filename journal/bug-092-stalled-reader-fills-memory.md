# Bug 92: a reader that stopped reading filled a server's memory

Status: fixed. Found by the review of 7bb62ac.

One reader asked for a page of the feed on each of 500 connections, and read none of them. The server kept 2 GiB for it, for good.

Connections and calls were shared out, but not the answers that were waiting to be written, and nothing timed a write.

Every body, in or out, now counts against its key's share of memory until it has been parsed or handed to TLS. A key has 2 MiB of its own and may take up to 64 MiB, from a pool of 128 MiB for readers and
another for admins. An answer that does not fit is refused with 503. The kernel keeps at most 64 KiB unsent, and closes a connection from which nothing has been read for a minute.

The cost falls on readers. A stream whose next page does not fit is broken off, as is one whose consumer pauses for a minute, and one key can have 15 streams of all vehicles at once.

The tests are `a_reader_that_stops_reading_is_refused_more_pages_until_it_lets_go` and `readers_together_hold_bounded_memory_and_none_of_an_admins`.
In the first case, run again, the server grew by 130 MiB.
