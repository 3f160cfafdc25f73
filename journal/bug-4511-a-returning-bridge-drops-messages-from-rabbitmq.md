# Bug 4511: with RabbitMQ, a bridge that takes its queue back drops equal messages

Status: open. Found by a tester of the fixes to the bridge.

A bridge got SIGTERM while its connection's first message waited for a quota. A standby ran, and died with unread messages equal to the first bridge's. The first returned and acknowledged them unsaved, so `open, shut, open` was saved as `open, open, shut`.

**Cause, by reading.** `recognise` trusts id 1 if this bridge acknowledged nothing of that run. But another bridge can have taken those messages, and RabbitMQ numbers from 1 on every connection. So the ids always line up, where bug 4225 needs them to come round.

A bridge could list such a message and save it, whenever its session shows that another has written since. That has not been tried.

**Test.** `gateways/returning_bridge_drops_messages_from_rabbitmq.py`, which is expected to fail. It needs RabbitMQ.
