# Bug 180: over HTTP/1.0, a broken stream looked whole

Status: fixed.

A tester of the clients suspected it, and a script then showed it.

A reader asked for a session's 8,000 reports as a stream over HTTP/1.0, and the shard failed part of the way through. Python's client gave status 200, 262 whole lines and no error.

HTTP/1.0 has no chunks, so a stream ends when the connection closes, whether or not it is whole. Only the missing end of the TLS session shows the difference, and that client ignores it.

A request for a stream, of reports or of vehicles, now gets 505 over HTTP/1.0, and is told to use HTTP/1.1 or pages. A last line with the error would not do, since a server that is killed writes none. The cost is that a client or proxy that speaks only HTTP/1.0 must read pages.

`broken_stream_looks_whole.py` shows it.
