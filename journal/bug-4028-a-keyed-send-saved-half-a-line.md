# Bug 4028: `send --key` saved half a line, and then refused the rest for good

Status: fixed. Found by a tester of vehicles.

**How it showed.** A logger wrote through a buffer, so its file ended amid a line. That half was saved, with exit 0. Each repeat then refused the whole file as another input.

**Cause.** The end of the input was taken for the end of a line.

**Fix.** With a key, a last line that has no ending is neither taken nor hashed. The run says so and exits 1, since exit 0 means that all is saved. `--complete` says that the input really ends there.
A line that an earlier run took with no ending is still passed over, so a repeat of what 0.4.0 finished succeeds. A run with no key is unchanged, since nothing would come back for its line.

**Cost.** A script that gives a key and no final line ending must add one of the two.

**Tests.** `saved/keyed_send_of_an_input_that_changes.py growing`, and `a_keyed_run_leaves_an_unfinished_line_for_the_next`.
