# Bug 4029: after a kill, `send --key` passed over lines that it never took

Status: fixed. Found by a tester of vehicles.

**How it showed.** After SIGTERM, an input with five more lines in its middle got exit 0. Those five were never saved, and five others were saved twice.

**Cause.** A run noted its input's hash only [as far as its first 32 lines](bug-848-a-repeated-send-saves-lines-twice.md), and the rest were passed over by count.

**Fix.** No line is taken until a hash that covers it is on disk. One note covers all that has been read, which is up to 20,000 lines ahead, so a file needs few.
To file the run on SIGTERM would have left SIGKILL and power cuts. To check against the outbox fails once its reports are delivered.

**Cost.** Each line that comes by itself costs one more sync, of a note that is [written in place](bug-4268-send-stopped-at-once-on-a-full-disk.md).
A run of 0.4.0 that was killed has no such hash. Its repeat goes by count, with a warning, since to refuse would stop the guide's loop at an upgrade.

**Tests.** `saved/keyed_send_of_an_input_that_changes.py killed`, and `a_killed_runs_input_is_checked_to_the_last_line_that_it_took`.
