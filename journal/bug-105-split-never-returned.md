# Bug 105: `split` never returned

Status: fixed. Found by the review of 7bb62ac.

With one of five servers removed, `split` ran for ever, and spent two shard ids on each repeat.

With no five servers fit for the children, they were listed on their parent's, the removed one among them. The control group dropped them at once, so the command never saw that they had begun.

The split is now refused before any id is spent, if one of those servers is removed, draining or has not checked in for 4 s. The error names it, and says to bring it back or to add another.

`a_split_that_has_too_few_servers_is_refused_and_spends_no_ids`, in `simulation/tests/stalls.rs`, shows the refusal and both ways forward.
