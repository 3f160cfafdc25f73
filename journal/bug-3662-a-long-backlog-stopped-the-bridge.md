# Bug 3662: a long backlog stopped the bridge for good, or was saved twice

Status: fixed. A tester found it, by publishing one message for each of two million vehicles. The bridge saved 152,055, and then stopped without a word, and ignored SIGTERM.

The bridge assumed that a broker keeps to its window, and MQTT allows at most 65,535. Debian 12's Mosquitto 2.0.11 does not: with the guide's `max_inflight_messages 8000`, a bare subscriber got 8,000 more messages for each one that it acknowledged. `max_inflight_bytes` made no difference. So a whole backlog is sent at once.

- **The stop.** One thread both reads and writes the socket, and reads several packets for each that it writes. So the queue of messages filled, and then the queue of acknowledgements, and each thread waited for the other.
- **The repeats.** When the broker restarted, the bridge went on saving all that it had read, with no way to acknowledge it. Its journal recognises only 32,768 messages, so 320,000 were saved as 407,990.

| Option | Why not, or why |
|---|---|
| Ask for a newer Mosquitto | The guide's own settings on a supported Debian would still stop |
| An unbounded queue of acknowledgements | They would fall further behind than the journal remembers |
| Drop all that came by a connection that has gone | If the broker has lost its session, the bridge has the only copy |
| **Go on reading while waiting to write. Save about 8,192 messages of a connection that has gone, and then ask the next connection whether the broker kept the rest** | Nothing changes for a broker that keeps to the guide's window |

That first fix was not enough. Four kills of the bridge then had 400,000 messages saved as 479,982, with none flagged. Acknowledgements that had been written were still unread by the broker, and died with the socket. With the broker paused before the first kill, two runs saved 664,276 and 840,050.
So after every 8,192 the bridge now waits until the broker has read them. MQTT has no answer to an acknowledgement, and our client cannot send a ping on demand, so it unsubscribes from a topic that it never had.

With such a broker the backlog now moves into the bridge's memory, which is bounded only by what the broker holds. The thread that carries commands had the same wait, and shares the fix.
`gateways/long_backlog_stops_the_bridge.py` shows all three faults with that Mosquitto, and each was `BROKEN` before. A broker that keeps to its window shows none.

## A second look

Someone who wrote none of it read the fix, and tried it with that Mosquitto and a development build. Each vehicle's reports were compared in order, which the reproduction does not do.

| Trial | Result |
|---|---|
| 240,000 messages, of which a fifth were equal and shared their packet ids. Six cuts of a relayed connection, a paused group, a paused broker, SIGTERM, a kill just after a cut, and a restart of the broker | One run saved each once, in order. The other saved 3,801 twice, and listed as many as doubtful. It was not checked for order. The next row is the likely cause |
| 90,000 messages, and a clean restart of the broker behind that relay, which takes connections meanwhile and closes them | 12,000 were saved twice, and as many were listed. The first copies were in order. The bridge cannot know that those connections never reached the broker, and the guide now has this case |
| 150,000 messages, and a broker that restarts without its session | Each was saved once, in order, from the bridge's memory |
| 70,000 messages, and a broker that crashes and goes back to before them | All were saved twice, and none was listed. That is [bug 3770](bug-3770-repeats-after-a-brokers-crash-go-unlisted.md), which is older |

Reading found no way to acknowledge a message before it is saved, and no wait without an end.
The fix has one cost. A broker that has crashed still has its session, so the bridge passes over what it holds beyond the 8,192, though the broker may have lost some of that. The guide already says that such a crash loses what came since the last save.
