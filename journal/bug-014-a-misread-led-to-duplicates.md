# Bug 14: a misread led a tracker to save reports twice

Status: fixed. Found by the review of 7bb62ac.

**How it showed.** A report was misread during the first push after a boot. Later an ack was lost, and one of the reports that it covered decayed. Seven reports were then
saved twice. Apart from that, a power cut while a renumbering was stored kept the application from hearing of it.

**The cause.** The misread passed for a hole, so the outbox recorded that the reports behind it had never been sent. The vehicle then sent them, and the record stayed.

**The fix.** The vehicle clears that record before it sends any report that it covers, so it no longer matters how many looks have failed. The checkpoint counts
renumberings, as it counts lost reports.

**The cost.** The outbox's format is now 6, and `wrenfield_damage` has another field.

**The tests.** In `vehicle/tests/flash/delivery.rs`: `a_misread_at_the_first_push_does_not_make_a_later_decay_save_reports_twice` and
`a_renumbering_is_made_known_though_the_power_is_cut_as_it_is_stored`.
