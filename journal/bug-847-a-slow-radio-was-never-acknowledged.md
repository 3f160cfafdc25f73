# Bug 847: a radio whose round trip is over 10 s was never acknowledged

Status: fixed in part. Found by a tester of known limits.

A vehicle ignores an ack that comes over 10 s after its packet, which is what ends an old key (bug 97). Bug 127 held that nothing could be done. But a leader withholds a hello's verdict until the position in it
has committed, just as it does an ack's, and no ack key can forge a welcome.

So a late ack is now a hint. Unless an ack comes in time within 2 s, the vehicle handshakes, erases by the welcome's position, and keeps its old ticket. A new one would need an opening ack, which would be late too.
Nothing in the late ack is believed, so an old key gains only what a forged Expired hint has: it can draw a handshake. No server changes.

To trust a late opening ack that a welcome agrees with would have let an old key renumber a vehicle with no fence. So whatever needs a fence still needs an ack in time, and so do commands. The Python vehicle does the same.

On such a link each flight costs a handshake and a second round trip.

The test showed bug 1042. A vehicle heeded Expired only for a packet that it had not yet sent again. With a round trip of over 8 s it therefore never recovered from a fresh rekey. Both vehicles now heed it for any packet that they remember.

The tests are `a_link_on_which_every_ack_comes_too_late_still_gets_its_reports_acknowledged`, `the_handshake_that_a_late_forgery_draws_erases_nothing` and `so_it_is_when_many_acks_come_too_late`.

What remains has `known_issue_847_a_vehicle_is_renumbered_on_a_link_whose_acks_all_come_too_late`, which is expected to fail.
