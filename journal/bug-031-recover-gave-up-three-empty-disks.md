# Bug 31: `recover` gave up a child that had three empty disks

Status: fixed. Found by the review of 7bb62ac.

The three had acknowledged reports, and the other two had yet to hear that the child opened. `recover` replaced it without the question that `unsafe-recover` asks.

It took any child that was on too few servers to open for a thief's.

A child is now kept while any server holds the log that its parent named. `recover` says so, and `--abandon` replaces it after a question, for when a thief really had it deleted.

`recover_leaves_a_child_with_three_empty_disks_to_an_unsafe_recovery` shows it. `a_child_that_was_given_up_is_not_taken_for_a_thiefs` shows that a child of which there is no word is replaced, but no test runs `--abandon` itself.
