# Bug 298: a message of the copy protocol could take any amount of memory

Status: fixed. Found by reading the copy protocol, in order to fuzz it.

Every message could be 1 GiB long, so a member could have a server hold that much on each of 192 connections. And a checkpoint's sessions are compressed, so a reply of a few megabytes could unpack to
tens of gigabytes, whatever had been asked for.

A request may now be 1 KiB long, and a reply to one for a range as long as that range. A checkpoint may have 2^25 sessions, which is more than fit in a true message, and any other reply none.
Those are counted before any is unpacked. A server's own files are not held to this, so it can never refuse what it wrote. No format changes.

That count could be got round, and left out names and pages. [Bug 320](bug-320-a-short-checkpoint-or-page-unpacked-to-gigabytes.md) replaced it.

`a_request_longer_than_any_real_one_is_not_read`, `a_reply_longer_than_the_range_that_was_asked_for_is_not_read` and `a_short_reply_cannot_unpack_to_any_number_of_sessions` fail without the fix.
