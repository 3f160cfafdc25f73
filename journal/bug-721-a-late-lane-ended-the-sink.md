# Bug 721: a lane that started late ended the sink

Status: fixed. Found by running [bug 414](bug-414-the-sink-gave-up-on-a-passing-error.md)'s first reproduction on a busy machine.

Eleven lanes had run when the brokers restarted. The twelfth had not, so it took their "unknown topic" for a misspelling, and the sink exited 1. Nothing was lost.

We had met this before, taken it for a race in the test, and made the test wait for every lane. That wait is gone. Once any lane has been ready, all now take an unknown topic to be passing.
The test, `hosts/sink_gives_up_on_a_passing_error.py`, meets the case only when a lane happens to be late.
