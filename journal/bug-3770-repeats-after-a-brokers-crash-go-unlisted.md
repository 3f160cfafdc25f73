# Bug 3770: repeats after a broker's crash may go unlisted

Status: fixed, as the last section says. Found by [a second look at the bridge's backlogs](bug-3662-a-long-backlog-stopped-the-bridge.md#a-second-look). Commit 244e1462 has it too. Nothing is lost.

The guide said that what a crashed broker delivers again is listed as doubtful. The journal knows such a message by its packet id and its hash, but remembers only the last 32,768.
A message that was still queued at the broker's last save is not marked DUP either. So if the broker goes back further than that, each repeat looks just like a new message.
In `gateways/broker_goes_far_back.py`, 40,000 messages are saved twice, and none is listed.

The bridge could see that the broker has gone back, since its ids jump. It cannot see where the repeats end.

| Option | Why not |
|---|---|
| List as many messages as the ids went back | Ids go round every 65,535 messages, and 70,000 would look like 4,465 |
| List all until the last message that was saved comes again | It never does if it was published after the broker's save |
| List all until the broker has nothing more to send | A busy broker may always have more, so the list might never end |
| Remember the hashes of as many messages as pass between two saves | This could work. It needs a bound that depends on the broker's settings, and a larger journal. It was not built |

## The fix

The last option was built with [bug 4020](bug-4020-a-restart-lost-equal-messages-from-rabbitmq.md), which needs the same hashes. The journal keeps 32 bits of each of the last one to two million different messages.
Once a connection's ids have gone back, each message that may be among those is listed. A broker's queue is in order, so the first that is not among them ends the repeats. If all are equal, the count of messages that were ever passed on ends the list.

It costs up to 20 MB of memory, and 11 MB in the journal's first line. To go back further with a save every 5 s, a broker would need 200,000 messages a second, and the bridge has reached 90,000.

**Tests.** `gateways/broker_goes_far_back.py`, and `repeats_are_listed_though_the_broker_goes_back_past_all_its_ids`.
