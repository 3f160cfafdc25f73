# Bug 408: a stalled reader of the log hung a server

Status: fixed.

Each line was written by the thread that made it. With the pipe full, an admin's call blocked, and so did the loop at its next change of health.

| Option | Why, or why not |
|---|---|
| Make standard error non-blocking | The flag is shared with every process that has the pipe, and does nothing for a file on a hung disk |
| `tracing-appender` | Only its guard's owner can wait for the queue, and a panic on any thread must do so before it aborts |
| A queue of 8,192 lines, and a thread (chosen) | Further lines are dropped and counted. A process that is ending waits a second for the reader |

The cost is that SIGKILL loses lines that are still in the queue. A panic that storage catches is still printed directly, on that thread.

The test is `hosts/log_reader_stops.py`.
