# Bug 4266: with NATS, a stall had every waiting message saved again and again

Status: fixed. Found by a tester of the fixes. No release had it.

A stall of 12 s had 10 messages saved as 70 reports, all listed. NATS sends a message again on the same connection, and [the fix of bug 4020](bug-4020-a-restart-lost-equal-messages-from-rabbitmq.md) knew repeats only at a connection's start.
[The fix of bug 4340](bug-4340-an-acknowledgement-could-stand-for-another-message.md) neither saves nor acknowledges such a copy.

**Test.** `gateways/broker_sends_messages_again_in_a_stall.py`.
