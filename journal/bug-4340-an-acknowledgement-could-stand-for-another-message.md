# Bug 4340: with NATS, an acknowledgement could stand for another message

Status: fixed. Found by reading, while fixing [bug 4020](bug-4020-a-restart-lost-equal-messages-from-rabbitmq.md). The loss itself was not shown.

**Cause.** NATS sends a message again on the same connection if it waits 30 s for its acknowledgement, as in an outage of the group. The bridge acknowledged both copies.
By the second, the broker may have given that packet id to a new message. A crash before that one was saved would have lost it.

**Fix.** A copy of a message that is still in hand is ignored. One that equals a message which this connection has acknowledged may be a copy or new, so the bridge neither saves nor acknowledges it, and ends the connection. The next brings it again if it was new.

**Tests.** `a_message_that_one_connection_brings_twice_is_not_acknowledged_twice`. `gateways/broker_numbers_its_messages_afresh.py nats` has such an outage.
