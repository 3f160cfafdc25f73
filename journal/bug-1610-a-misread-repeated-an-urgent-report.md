# Bug 1610: a misread at an opening ack repeated an urgent report

Status: fixed. Found by a tester of clients.

An opening packet stored a new end for the urgent report, and a delayed packet then saved it at the old one. The ordinary flash was misread as the ack came, so no hash could show that, and the report was sent again.

The note now keeps the earlier end too (bug 1365), so it needs no hash, whether the hole is real or not.

The test is `an_urgent_report_that_a_delayed_packet_saves_behind_a_hole_is_saved_once`.
