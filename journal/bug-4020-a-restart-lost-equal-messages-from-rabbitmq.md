# Bug 4020: with RabbitMQ, a clean restart of the bridge lost messages

Status: fixed. Found by a tester of outside services.

**How it showed.** Twenty restarts by SIGTERM lost 56 to 102 of 3,000 equal messages.

**Cause.** RabbitMQ counts packet ids from 1 on each connection, redeliveries included. A message that was sent to the last bridge, but never taken, came back marked DUP under an earlier message's id.
[The journal](the-bridge-keeps-a-journal.md) judged each message by itself, and took an equal one for a repeat.

**Fix.** A connection must now show that it goes on where the last left off. Its first message must be a known one under its own id, and each later repeat the very next that was passed on. After any other message, no id on that connection proves anything.
Id 1 is where a broker begins afresh, so it is proof only if it began a count and was never acknowledged.

| Option | Why not |
|---|---|
| Note for good that a broker renumbers | The first such connection has already done the harm, and a crashed Mosquitto looks the same, and would be distrusted for good |
| Note for good that a broker keeps its ids | NATS keeps them only while it runs |
| Ask the broker who it is, or probe it | Both need topics that a deployed access list does not grant |

**Cost.** With Mosquitto, a kill that leaves id 1 as the oldest unacknowledged repeats and lists what was in hand. That is one id in 65,535. With RabbitMQ, a message that equals a recent one is listed after a restart, though it is saved once.

A unit test wanted a repeat to be recognised after a doubtful message. That loses a message if the broker renumbers, so it now wants both to be listed.

**Tests.** `gateways/broker_numbers_its_messages_afresh.py`, `ids_that_have_gone_round_do_not_hide_that_they_begin_afresh`, and `no_broker_has_a_message_lost_or_repeated_unlisted`, which models three brokers.
