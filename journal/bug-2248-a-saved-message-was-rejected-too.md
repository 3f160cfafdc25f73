# Bug 2248: the bridge wrote a saved message to its rejects too

Status: fixed. Found by a tester of vehicles.

A part was saved and its answer was lost. The vehicle was revoked, or given a tracker, before the retry. That was refused, so the message went to `--rejects`, and to send those again saved it twice.

The leader refused before it looked at what was saved. It now answers `saved` to a part that ends exactly where the same writer's reports do, by their hash. Nothing is written, and every other part is refused as before.

Where a loss has put the session in doubt, the part is still `saved` if it was saved after the lost span. Otherwise the leader cannot vouch for it, and now answers [`doubtful`](the-group-issues-writers-numbers.md) in place of the refusal. And the bridge [lists as doubtful](the-bridge-keeps-a-journal.md) every message that is refused after a try that went unanswered, on any version.

The session's position alone could not be used. The new tracker may have saved the same bytes, and a message that was never saved would then be acknowledged.

The tests are `gateways::a_part_that_was_saved_is_not_refused_once_its_gateway_has_lost_the_vehicle`, `saved_part_is_refused_after_a_replacement.py`, and `sources/held_part_that_was_given_up.py revoked`.
