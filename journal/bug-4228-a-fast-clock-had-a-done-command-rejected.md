# Bug 4228: a bridge with a fast clock had a done command called `rejected`

Status: fixed. Found by a tester of clients and connectors.

**How it showed.** A bridge that was 45 s fast restarted, and rejected as expired a command that it had published. The tracker's `done` was then acknowledged, and saved nowhere.

**Causes.** The bridge spoke for a tracker that might have the command. And the mailbox took any earlier receipt as proof that it had kept this one.

**Fix.** For a command that it has published, the bridge only empties the topic, and leaves the mailbox to end it. The mailbox refuses a result that it does not keep, so that goes to `.results`.

**Cost.** Later commands wait until the group's own date ends that one, or the tracker answers.

**Test.** `gateways/bridge_with_a_fast_clock_rejects_a_done_command.py`.
