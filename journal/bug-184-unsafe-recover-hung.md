# Bug 184: `unsafe-recover` hung when the survivors could elect nobody

Status: fixed. For the control group, see [bug 186](bug-186-a-control-group-that-missed-a-move-cannot-go-on.md).

Found by a tester of the operator's tools.

Two voters of a shard were down while a move settled, and the other three were then lost. `unsafe-recover` accepted the loss and waited for ever. `status` said to start servers that were running, and `rekey`, `feed` and `vehicles` waited for that shard.

No log that ends before the last settled move may lead. That rule keeps former voters out, and it kept these two out too. The command looked only at whether some replica was left. A learner that had committed more than the remaining voters had the same effect, since it can neither stand nor vote for them.

Each replica now tells the command whether it could stand, and with what log.

| What is left | What the command does |
|---|---|
| Only replicas of a shard that missed the move | It gives the shard up, as if all five were lost, and says so before it asks. The new log replaces those replicas |
| A learner that is ahead of every voter | It refuses, and says to name that server as lost too |

Giving up has its cost. The shard keeps only what it had archived, and its vehicles must be enrolled again, although the survivors knew of them. To go on from a survivor would bring back a state from before the move, whose history the former voters have deleted.

`a_shard_whose_last_replicas_missed_a_move_is_given_up_and_holds_nothing_up` and `a_learner_that_is_ahead_of_the_voters_left_must_be_named_as_lost` show it in the simulation.
