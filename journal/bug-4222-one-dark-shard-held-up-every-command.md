# Bug 4222: one dark shard kept a sound shard's cancelled command on offer

Status: fixed. Found by a tester of clients and connectors.

**How it showed.** One shard had no quorum, and a tracker there sent a result. From then on no topic changed, even after `cancel --force`.

**Cause.** A call to the mailboxes fails whole if any shard is silent, and the bridge's one thread repeated it until it succeeded.

**Fix.** Each call is tried once. The prefixes of one that fails get calls of their own, and one that fails again rests for as long as its call took. Results that cannot be saved wait unacknowledged, while later ones are saved.
To call by prefix always would multiply the calls of a large group for nothing.

**What is left.** Each try of a dark shard delays the others by its few seconds. Results stop once the broker's window of them is unacknowledged.

**Test.** `gateways/dark_shard_keeps_a_cancelled_command_on_offer.py`.
