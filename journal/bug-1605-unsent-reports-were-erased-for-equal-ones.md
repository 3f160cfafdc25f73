# Bug 1605: unsent reports were erased for wiped ones with the same bytes

Status: fixed. Found by a tester of clients.

Three saved records vanished before their ack. The next three had the same bytes, so the group's hash matched, and they were erased unsent.

A boot counted every report as perhaps sent, though the outbox's mark of doubt showed that these had not been. It now counts only those before the mark.

The test is `reports_that_were_never_sent_are_not_erased_for_wiped_ones_whatever_their_bytes`.
