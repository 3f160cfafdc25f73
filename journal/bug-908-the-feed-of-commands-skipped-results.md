# Bug 908: the feed of commands skipped results in silence

Status: fixed. Found by a tester of commands to vehicles.

**How it showed.** A van did 40 commands while the reader was stopped. The reader then missed eight results, and exited 0.

**Cause.** A forgotten letter left nothing to compare a cursor with.

**Fix.** On group version 3 a shard keeps, for each sender, the number of its latest forgotten result. A page from before that has `results_missed`, and `command feed` fails unless it has `--skip-lost`. It is a flag and not a refusal, because a new reader's first cursors are behind the mark too, and 0.2.0's clients could not parse a cursor that said so.

**Test.** `commands::the_feed_says_if_its_cursor_is_behind_a_forgotten_result` in the simulation. `mailboxes/feed_skips_results.py`.
