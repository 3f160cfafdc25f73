# Bug 703: a slow return after a storm

Status: open. Found by a sweep of new storms: seed 400002, which replays at commit 0ca9cfe3.

A vehicle still holds 290 reports 15 s after the last fault. They are in its outbox, and are being saved when the storm gives up. **The cause is not known.**

| Second | What happens (`--trace --vehicle 2`) |
|---|---|
| 27 to 32.5 | All twelve servers restart |
| 35.0 | The last fault ends. The vehicle's packets still get no answer |
| 37.5 | Server 2 finds damage that was done to its log at 5.9, and goes out of service for a while |
| 40.8 | Commands begin to finish. Among those that waited are three splits and 28 rekeys |
| 42.7 to 45.2 | The vehicle is told that its shard has no leader |
| 46.4 | It says hello again. From 46.7 about 75 of its reports are saved each second |

So the shard took nearly 12 s to save anything. We have not found why it lacked a leader for so long, or how much of that the late damage explains. No fix has been written.
