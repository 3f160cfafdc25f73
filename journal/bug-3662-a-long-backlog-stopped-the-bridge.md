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
