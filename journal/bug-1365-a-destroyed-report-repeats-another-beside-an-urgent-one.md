# Bug 1365: a destroyed report repeated another, if an urgent one waited

Status: open after a reboot, where [bug 1780](bug-1780-a-note-outlived-a-spell-on-the-earlier-release.md) made us undo the fix. It was a documented limit.

No hash can be taken across the hole, so the group's last report could be the urgent one or an ordinary one. Unless the urgent report's stored end said so (bug 840), the vehicle sent both, and one was saved twice.

The urgent outbox's note now lists every place that its report may have: none as it is pushed, then its last end, and one earlier end that is not yet fenced off. A position that is at none of them is the ordinary reports'.

To believe that a report with no note was never sent would have needed no write. But 0.2.0 stored none, and an ordinary report would then be lost. So both are still kept for an urgent report that earlier firmware took, or whose push was cut short before its note.

The note must never be out of date. If it cannot be written, the vehicle fences off its other packets, stores its ordinary position, and sends the urgent report first, where no hole can hide it. If neither outbox takes a write, it waits.

It costs one more checkpoint for each urgent report.

The tests are `a_saved_report_that_decays_while_an_urgent_one_waits_repeats_no_other`, `an_urgent_report_whose_place_cannot_be_stored_is_still_sent_and_costs_no_other` and `an_urgent_report_that_earlier_firmware_sent_behind_a_hole_costs_no_other`.
