# Bug 4034: the bridge took a whole backlog into memory

Status: fixed. Found by a tester of suspected bugs.

**How it showed.** For 300 MB of messages from Mosquitto 2.0.11, the bridge's memory reached 437 MB.

**Cause.** That broker [overruns its window](bug-3662-a-long-backlog-stopped-the-bridge.md). The bridge must go on reading to learn that its acknowledgements have been read, and kept all that it read. Its channel was bounded only in messages.

| Option | Why not, or why |
|---|---|
| Stop reading | The broker's answer is behind the backlog, so the bridge would wait for ever |
| Drop what is beyond a bound, and connect again | The broker sends its whole backlog each time, so the work grows with its square. And if it has lost its session, the bridge had the only copy |
| **Keep it in files without names** | Nothing else changes. They need no sync, and a crash leaves none behind |

The channel now holds 16 MiB, and the backlog 8 MiB more. The same run reached 138 MB, where the tester's with no backlog took 93.

**Cost.** The journal's folder needs room for the backlog. If it has none, the bridge exits and says so, and the broker still has the messages.

**Tests.** `gateways/bridge_takes_a_whole_backlog_into_memory.py`, and `a_long_backlog_comes_back_whole_and_in_order_from_little_memory`.
