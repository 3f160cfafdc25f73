# Bug 847: a radio whose round trip is over 10 s was never acknowledged

Status: fixed. Found by a tester of known limits.

A vehicle ignores an ack that comes over 10 s after its packet, which is what ends an old key (bug 97). Bug 127 held that nothing could be done. But a leader withholds a hello's verdict until the position in it
has committed, just as it does an ack's, and no ack key can forge a welcome.

So a late ack is now a hint. Unless an ack comes in time within 2 s, the vehicle handshakes, erases by the welcome's position, and keeps its old ticket. A new one would need an opening ack, which would be late too.
Nothing in the late ack is believed, so an old key gains only what a forged Expired hint has: it can draw a handshake. No server changes.

To trust a late opening ack that a welcome agrees with would have let an old key renumber a vehicle with no fence. So at first whatever needs a fence still needed an ack in time, and so did commands. The Python vehicle does the same.

On such a link each flight costs a handshake and a second round trip.

The test showed bug 1042. A vehicle heeded Expired only for a packet that it had not yet sent again. With a round trip of over 8 s it therefore never recovered from a fresh rekey. Both vehicles now heed it for any packet that they remember.

The tests are `a_link_on_which_every_ack_comes_too_late_still_gets_its_reports_acknowledged`, `the_handshake_that_a_late_forgery_draws_erases_nothing` and `so_it_is_when_many_acks_come_too_late`.

## The rest: a welcome can vouch for a key

The 10 s rule is there because the vehicle cannot know whether a rekey has been kept from it. But a welcome says: its clock has the shard's step and period. If its hello was made after the late answer
came, and it still names that answer's epoch, then the key was current when the answer came. So the answer is worth as much as one that came in time. This compares epochs, where the rejected design compared positions.

- A late opening ack is kept until such a welcome, and is then taken as any other, [if their positions agree](bug-3300-a-late-ack-chose-the-position.md). That gives renumbering, giving up a lost report, and urgent reports that are in doubt.
- The inbox copies a late reply's piece to its buffer, but checks no signature, stores nothing and forgets no result until such a welcome. Otherwise it drops all the pieces.
  To trust pieces for their signatures alone was wrong: a forger with an old key could have had a real command rejected as untrusted.
- That a command waits is only a hint, so it is passed on from any late ack.

Other options were a longer life for keys on slow links, which an attacker can bring about by delaying acks, and a welcome that proves the generation has committed, which needs new servers.

A command of 1,024 bytes is fetched and finished in 111, 138 and 192 s from a boot, with round trips of 11, 14 and 20 s. Each step costs a handshake.
A step is repeated if a rekey falls within it, so the period must be well over three round trips. It is an hour by default.

The tests are `a_vehicle_is_renumbered_on_a_link_whose_acks_all_come_too_late`, `a_command_is_fetched_and_finished_on_a_link_whose_replies_all_come_too_late`,
`a_late_opening_ack_is_believed_only_if_a_later_welcome_shows_that_its_key_had_not_been_replaced` and `a_late_reply_whose_key_has_been_replaced_brings_no_command_and_ends_no_receipt`.
