# Bug 416: a steady, slow reader was cut off

Status: fixed.

The minute without reading was kept by `TCP_USER_TIMEOUT`, which times a shut window. Linux opens one only when much of the buffer has been read, so a reader of one report a second was cut off.

A server cannot tell such a reader from one that has stopped, so any fixed timeout only moves the line. The timeout was there to give room back.
So a connection that has taken nothing for a minute is now closed only if, in that minute, a call was refused room of its key or its pool. Otherwise it has an hour.

In `hosts/steady_slow_reader_is_cut_off.py`, which takes over two minutes, the slow reader got all 9,000 reports and the stuck one was cut off. The quick test is in `daemon/src/http/stalls.rs`.
