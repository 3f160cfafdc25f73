# Bug 1360: a report that fitted a slow path was said to be too long

Status: fixed. Seen by a tester of clients, in random runs.

With a round trip of several seconds, a vehicle said that a report could not pass, and `send` exited. Three things could count wrongly against a report:

- the answer to a short packet that was sent before it, while it was still on its way;
- the loss of an opening packet, whose extras make an urgent report longer;
- a last try that had extras added once the full size was due to be probed.

None does now. Random loss can still look like a narrow path for a while, so `send` goes on until its `--patience` ends, and names the length only then.

The test is `a_report_that_fits_a_slow_path_is_never_said_to_be_too_long`.
