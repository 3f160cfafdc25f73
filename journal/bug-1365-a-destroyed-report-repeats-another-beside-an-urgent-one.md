# Bug 1365: a destroyed report repeated another, if an urgent one waited

Status: fixed, in the end by [a later design](unknown-is-not-gone.md). The rest of this entry is from before that.

No hash can be taken across the hole, so the group's last report could be the urgent one or an ordinary one. Unless the urgent report's stored end said so (bug 840), the vehicle sent both, and one was saved twice.

The urgent outbox's note now lists every place that its report may have: none as it is pushed, then its last end, and one earlier end that is not yet fenced off. A position that is at none of them is the ordinary reports'.

To believe that a report with no note was never sent would have needed no write. But 0.2.0 stored none, and an ordinary report would then be lost. So both are still kept for an urgent report that earlier firmware took, or whose push was cut short before its note.

The note must never be out of date. If it cannot be written, the vehicle fences off its other packets, stores its ordinary position, and sends the urgent report first, where no hole can hide it. If neither outbox takes a write, it waits.

After a reboot that is not enough, since 0.2.0 may have sent the report meanwhile and left the note as it was ([bug 1780](bug-1780-a-note-outlived-a-spell-on-the-earlier-release.md)). So the vehicle then wants proof.
It cannot hash up to the group's position, but it can hash on from there. The note of an unsent report has an *anchor*: 4 bytes of the hash at the end of the ordinary reports that had been sent. If the ordinary reports lead from the group's position to that, or to the urgent report's place, the position is theirs alone.

A report is still saved twice if there is no such proof: if a second hole is on the way, or the hole came before a reboot that came before the urgent report, and another reboot follows with no contact between. Likewise if the group is over 256 reports beyond all that the vehicle remembers.

It costs one more checkpoint for each urgent report, and the hashing of up to 256 reports.

What is left has `known_issue_1365_...`. The other tests are `nor_does_it_after_a_reboot`, `nor_does_it_if_only_some_of_what_was_sent_is_saved`, `a_saved_report_that_decays_while_an_urgent_one_waits_repeats_no_other`, `an_urgent_report_whose_place_cannot_be_stored_is_still_sent_and_costs_no_other` and `an_urgent_report_that_earlier_firmware_sent_behind_a_hole_costs_no_other`.
