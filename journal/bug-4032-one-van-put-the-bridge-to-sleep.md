# Bug 4032: one van over its quota put the whole bridge to sleep

Status: fixed, as far as the broker's window goes. Found by a tester of connectors.

**How it showed.** A van was two minutes over its quota. The bridge saved nothing else, said nothing, slept through a raised quota, and ignored SIGTERM.

**Cause.** It slept for the whole `retry_after_ms`, and took no other message until its batch was saved. Nothing that waited looked at the signal.

**Fix.** Each session now has its own time to try again, a second away at most. The bridge goes on taking and saving other messages, and acknowledges all that it has in hand once none waits. A part that an earlier bridge left holds up only its own session.
After SIGTERM it tries for 5 s more, and then stops cleanly. If the group or the broker does not answer at all, it exits after 20 s, which the journal makes as safe as a crash.

| Option | Why not, or why |
|---|---|
| Acknowledge the others out of order | MQTT forbids it, and [repeats are known by their order](bug-4020-a-restart-lost-equal-messages-from-rabbitmq.md) |
| Keep the van's messages in the journal, and acknowledge them | The loss of a journal, which now loses nothing, would lose those |
| Put them among the rejects | A backlog would need an operator, and would be saved out of order |
| **Save the others, and hold their acknowledgements** | It changes no promise |

**What is left.** The others wait once 8,192 messages, or the broker's window, are unacknowledged. That is 8 s of a fleet that sends 1,000 a second. The look-up of a new name still waits for a shard that is down.

A batch that is taken while others wait has a new kind of record, at which 0.4.0 stops reading. So a return to 0.4.0 after a kill may repeat those messages, and loses none.

**Test.** `gateways/van_over_its_quota_holds_up_the_bridge.py`.
