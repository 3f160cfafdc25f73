# Bug 4510: a bridge that takes its queue back saves another's messages again, and does not list them

Status: open. Found by a tester of the fixes to the bridge.

Two bridges took turns, each with its own journal. The second got SIGTERM while a van was over its quota, so a bus's messages were saved and not acknowledged. The first returned and saved them again, and neither listed them.

**Cause, by reading.** `Redeliveries::judge` notices another bridge only by a gap in the packet ids. Mosquitto leaves none if the other acknowledged nothing, and RabbitMQ begins at 1 on every connection. The fix of bug 4032 widened the window from one batch to the whole wait for a quota. In 0.4.0 the van held up the bus instead.

A bridge that stops could list what it has saved and not acknowledged. That has not been tried.

**Test.** `gateways/returning_bridge_repeats_unlisted.py`, which is expected to fail.
