# Bug 1901: one missed probe failed a command

Status: fixed. Found by tracing a timeout of `mailboxes::commands_are_done_once_and_in_order_...`.

**How it showed.** With twelve copies of that test on two busy cores, 3 runs of 60 failed with "no answer: operation timed out". The log of the first timeout was not at hand, so it may have had another cause.

**Cause.** The command line probes a server for 2 s before each call. Given only one server, it gave up after one probe, though it had 10 s.

**Fix.** If every server was silent, it goes on until those 10 s are over. A refused connection still fails at once.

**Cost.** It takes 10 s to say that its only server is paused.

**Test.** `mailboxes/only_server_misses_a_probe.py`.
