# Bug 4220: a bridge that was taken over saved messages again, unlisted

Status: fixed. Found by a tester of clients and connectors.

**How it showed.** A second bridge took the queue, and the first exited with a message in hand. The second saved that, and so did the first at its next start. Neither listed it.

**Cause.** The message stayed in the first one's journal, and to the second it looked like one that it had been sent and never read.

**Fix.** A bridge that is taken over lists all that it has not saved before it exits. They are still saved twice, and late.
To drop them would avoid that, but the other bridge may have another queue, and the journal has the only copy of a message of QoS 0.

By reading, one case is left. While two bridges take one client id from each other, one may save a message and lose its connection before it acknowledges. The other saves that again, and lists it only if its id leaves a gap.

**Test.** `gateways/bridge_that_was_taken_over_saves_again.py`.
