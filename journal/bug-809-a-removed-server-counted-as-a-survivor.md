# Bug 809: `placement` and `status` counted a removed server as a survivor

Status: fixed. Found by a tester of operators' commands.

A group of five had removed a dead server. Both commands still said that it would survive the loss of any one site. It did not.

`Layout::survival` counted every holder, and took for granted that one site never stops a log. It now counts a removed holder as lost already, as quorums do, and lists the single sites too.

`a_holder_that_has_been_removed_is_no_survivor` shows it.
