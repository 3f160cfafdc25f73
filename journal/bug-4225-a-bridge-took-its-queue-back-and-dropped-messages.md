# Bug 4225: a bridge that took its queue back from a standby dropped equal messages

Status: fixed in part. It is open for the last second of a bridge that was killed. Found by a tester of clients and connectors.

**How it showed.** Mosquitto's ids went round under a second bridge, which then died with 30 messages in flight. The first had equal messages under those ids, and acknowledged them unsaved.

**Cause.** The journal trusted its last 32,768 ids for as long as it had seen no others, although the broker had long since read their acknowledgements.

**Fix.** Within a second of acknowledging, the bridge has the broker confirm that it has read all, and a clean stop shows the same. No message can be a repeat of one that is confirmed.
A redelivery whose id jumps, to anywhere but 1, is now listed too, since the other bridge may have saved it.

**What is left.** After a kill, the ids of the last second are still trusted, or every kill would repeat messages. A loss needs the other bridge to die with its oldest unacknowledged message under one of those, and equal bytes.
MQTT 3.1.1 lets a client leave no mark in its session by which to notice another. The group does not always know either: here the second bridge never wrote for that van. The guide says how to rule it out.

**Cost.** One more exchange with the broker each second. A broker that crashes and goes back now has confirmed messages saved again and listed, where some were passed over.

**Tests.** `gateways/bridge_takes_its_queue_back_from_a_standby.py`, and `no_message_repeats_one_whose_acknowledgement_the_broker_has_read`. The test `known_issue_4225_...` is expected to fail.
