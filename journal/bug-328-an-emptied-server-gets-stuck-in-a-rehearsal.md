# Bug 328: an emptied server got stuck in a rehearsal's history

Status: fixed. Found by a tester of the fixes of bugs 282 and 284.

Server 5 ran on its disk of a rehearsal, and server 4 was started empty. In 9 starts of 22, server 4 ended in the rehearsal's history, and stayed there until it was restarted, even once the rehearsal's disk had gone.

The real control group told it which version of the directory was current, before it had that version. It then took the rehearsal's directory, whose version was higher. So it believed that it had caught up with a control group, which binds a server to its history and lets it give out reports.

With that mended it still got stuck, now even across a restart. It had been sent the real group's entries, but had applied none, so it counted as empty and left. It then applied them, which bound it to the rehearsal.

A server that changes history now forgets a version that it had yet to reach. An entry binds it as soon as it is in the log, and so does a checkpoint while it is being fetched. And for the rest of the turn in which it changes history, it takes nothing but directories, so that no late answer or entry can bind it. No format changes.

`the_real_groups_word_does_not_bind_an_empty_server_to_a_rehearsal`, `an_entry_that_has_yet_to_be_applied_keeps_a_server_out_of_a_rehearsal` and `a_server_hears_no_more_of_a_history_in_the_turn_that_it_leaves_it` show the three parts. The rules about a fetch and about the rest of the turn come from reading, and the first of those has no test.
