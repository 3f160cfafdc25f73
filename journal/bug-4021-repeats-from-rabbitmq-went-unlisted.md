# Bug 4021: with RabbitMQ, a kill of the bridge repeated messages and listed none

Status: fixed. Found by a tester of outside services.

**How it showed.** Eight kills under load saved 54 and 56 messages twice, and `.doubtful` was empty.

**Cause.** The bridge looked for an equal message only under the same packet id, and RabbitMQ gives a redelivery a new one.

**Fix.** Once a connection's [ids prove nothing](bug-4020-a-restart-lost-equal-messages-from-rabbitmq.md), a redelivery is listed if it equals any of the last million messages.
It is still saved twice. An equal hash is no proof, since the tracker may have said the same again.

**Tests.** Those of bug 4020.
