# Bug 328: an emptied server got stuck in a rehearsal's history

Status: fixed. Found by a tester of the fixes of bugs 282 and 284.

Server 5 ran on its disk of a rehearsal, and server 4 was started empty. In 9 starts of 22, server 4 ended in the rehearsal's history, and stayed there until it was restarted, even once the rehearsal's disk had gone.

The real control group told it which version of the directory was current, before it had that version. It then took the rehearsal's directory, whose version was higher. So it believed that it had caught up with a control group, which binds a server to its history and lets it give out reports.

A server that changes history now forgets a version that it had yet to reach. And for the rest of that turn it takes nothing but directories from either history, so that no late answer or entry of the one that it left can bind it. The second part was found by reading, and never seen to do harm.

`the_real_groups_word_does_not_bind_an_empty_server_to_a_rehearsal` and `a_server_hears_no_more_of_a_history_in_the_turn_that_it_leaves_it` show the two parts.
