# Bug 848: a repeat of a `send` that failed saves its lines twice

Status: open, and no fix is possible. Found by a tester of known limits.

A `send` that gives up keeps its lines in the outbox, and says not to repeat them. A user or a script that repeats the command anyway has them saved twice.

Nothing in the second run can tell a repeat from new reports. `echo "door open" | wrenfield send van` in a tunnel, twice, is the same two commands whether the door opened once or twice.
Both cases have the same input, outbox and answers, so any `send` does the same in both, and either repeats a line in one or loses a line in the other.

| Option | Why not |
|---|---|
| Skip input that equals what the failed run took | It loses the second "door open", with exit 0. That is bug 840 again |
| Refuse such input unless a flag says which it is | A script that follows today's help would drop its reports while out of coverage |
| A `--key` for each run, as `command send` has | It is safe, but helps only callers that give one. It was not built |

The test, which is expected to fail, is `gateways/repeat_of_a_failed_send_saves_lines_twice.py`.
