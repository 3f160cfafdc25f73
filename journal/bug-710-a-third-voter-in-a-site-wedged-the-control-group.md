# Bug 710: a third voter in one site wedged the control group

Status: fixed. Found by storm 300677 at 93c92401, in which a move never ended.

A shard was moving from server 3 to server 15, which are in one site with its leader. The planner may take a leaving server back in place of any voter that is worse placed.
It compared only the costs of the sites, and the spread was `paired`, which prefers voters at home. So it took server 3 back in place of a voter in another site, which made three at home.

No such target ever reached a shard, since the control group's leader checks each directory before it proposes it. But the leader kept that draft, and went on adding to it.
Nothing was proposed again while it led: no move ended, no absent server was replaced, and no seed was minted, so acks would have stopped after about a day.

The first guess was that the shard's history had not moved. The shard had in fact reported the end of its move every second.

Taking a server back now keeps to two voters a site, as every other kind of move did. A planned move that breaks that rule is also dropped before it reaches the draft, and fails a debug build.
The test is `a_server_that_is_leaving_is_not_taken_back_as_its_sites_third_voter`.

## A draft that is invalid for any other reason

We know of one such reason, which is a counter that a thief has left at its ceiling. The leader now drops an invalid draft, as a change of leader would. Whoever asked for a change asks until it is committed.
It counts the draft under `invalid_directory`, which has an alert, and logs the reason once a term.

To drop the draft is not enough, since the planner would spoil the next one too. So the leader at once proposes a draft that has only new seeds and what the root has signed. It then plans nothing for 5 s, which lets other changes through.

Two limits remain. A plan is dropped whole, so one move that is always invalid holds up the others. And if the directory's own version is at its ceiling, nothing can be proposed until a fresh rekey.

The test is `a_draft_that_is_invalid_is_counted_and_stops_neither_seeds_nor_other_changes`.
