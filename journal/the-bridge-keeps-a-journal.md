# The bridge keeps a journal

**Problem (bug 3002).** Three kills of the MQTT bridge saved 255 of 1,500 messages twice, and 590 in another run. [The first design](gateways.md) held that MQTT gives a message no identity. It gives one until the broker reads the acknowledgement: a redelivery has the same packet id, and is marked DUP.

| Option | Why not, or why |
|---|---|
| Skip a redelivery that equals the vehicle's last reports | It loses a new message with the same bytes, as in bug 624 |
| Subscribe at QoS 2 | A message that was published at QoS 1 still comes at QoS 1 |
| Note packet ids after saving | A kill between the save and the note repeats the whole batch |
| Note only ids and positions before sending | The part could not be sent again until the broker had redelivered all of it, which a crashed broker never does |
| **Note the messages, and each part with its writer and position, before sending** | The next bridge repeats the very same parts, and then knows the redeliveries. It costs one sync for each call to the group |

**When an id can be trusted.** Once an acknowledgement may have been read, the broker may give that id to a new message. If that has the same bytes, and the bridge dies before noting it, it comes back looking just like a redelivery.

- A message is known only if it came by the connection before, since a broker may have crashed and gone back.
- Such a one is always known if it was never acknowledged.
- Mosquitto counts through all 65,535 ids, and redelivers in order. So any of the last 32,768 is known, once the count has gone on after an acknowledgement, but for the first of the count.
- A broker that is seen to reuse an id within one connection gets only the first two rules.

A doubtful message is saved, since a loss is worse than a repeat, and is listed in a file of its own. It is not among the rejects, whose lines are there to be sent again. So is a message whose earlier try went unanswered, if the group can no longer say what became of it. That ends [bug 2248](bug-2248-a-saved-message-was-rejected-too.md) for the bridge.

The bridge still chooses and claims its own numbers, and does not [ask for them](the-group-issues-writers-numbers.md). That is as safe, and works before the upgrade is finalised.

The first version trusted ids until it had seen one reused, which [dropped a message](bug-3120-a-first-reuse-of-an-id-dropped-a-message.md).

Only Mosquitto was tried. A backlog of 60,000 messages of 100 bytes was timed with and without the journal, in turn, in development builds on a crowded machine. The bridge's CPU rose from 0.25, 0.31 and 0.32 s to 0.44, 0.42 and 0.44 s. It made 17 syncs, and wrote 14.6 MB. The rates were 90, 77 and 69 thousand a second before, and 56, 77 and 59 after.

**Tests.** `gateways/killed_bridge_repeats_messages.py`, `gateways/part_of_a_killed_bridge_is_fenced.py`, and those in `bridge/journal.rs` and `bridge/redeliveries.rs`.
