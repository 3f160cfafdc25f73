# Bug 1780: an urgent report's note outlived a spell on 0.2.0, and a report was erased unsaved

Status: fixed. By [a later design](unknown-is-not-gone.md), only an earlier release's note is doubted, and the repeat is told as a renumbering.

Today's library took an urgent report, and noted it as unsent. Release 0.2.0 then sent it, and the ack was lost. A saved record decayed. Back on today's library, the note said that the group's last report must be an ordinary one, so one of those was erased unsaved.

Release 0.2.0 writes nothing as it sends, so the flash is the same whether or not it has run. So no rule that goes by the flash alone avoids both this loss and bug 1365's repeat. The loss is worse, though it is rarer.
A note from an earlier boot no longer shows that its report was not the last. Both reports are then kept, and one is saved twice, unless [the group's hash proves](bug-1365-a-destroyed-report-repeats-another-beside-an-urgent-one.md) which it was.

The test is `an_urgent_report_that_was_sent_in_spite_of_its_note_costs_no_other`.
