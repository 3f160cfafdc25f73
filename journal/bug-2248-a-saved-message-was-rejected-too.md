# Bug 2248: the bridge wrote a saved message to its rejects too

Status: fixed in part. Found by a tester of vehicles.

A part was saved and its answer was lost. The vehicle was revoked, or given a tracker, before the retry. That was refused, so the message went to `--rejects`, and to send those again saved it twice.

The leader refused before it looked at what was saved. It now answers `saved` to a part that ends exactly where the same writer's reports do, by their hash. Nothing is written, and every other part is refused as before.

It is still refused where the leader cannot vouch for it: in a session that a loss has put in doubt, or if the vehicle was given away before the upgrade was finalised, when no note is kept of where its gateway stopped.

The test is `gateways::a_part_that_was_saved_is_not_refused_once_its_gateway_has_lost_the_vehicle`. The case `saved_part_is_refused_after_a_replacement.py` holds too, and so does `unfinalised`, now that no group runs on version 2. With `doubted` it is expected to fail.
On that version the session's position alone could be used, but the new tracker may have saved the same bytes, and a message that was never saved would then be acknowledged.
