# Bug 730: little credit once disks slow down

Status: fixed. It cost time only. `vehicles_that_were_kept_waiting_catch_up_on_slow_disks` found it, when the fix of [bug 701](bug-701-one-backlog-keeps-another-out.md) shifted its seed.

When every sync comes to take 1.2 s, a flow rests, learns its new round trip, and takes a first credit that fits it. It takes none if its leader reports a lag over the target.
But that was the target of the *old* path, 150 ms, and followers on such disks lag by up to 900 ms with no queue at all. One lane began from 1,200 bytes, and took two minutes to reach 100 kB.

The reported lag is now held to the target of the new path. `a_path_whose_syncs_have_become_slow_gets_the_credit_for_them_at_once` shows the rule.

| Seconds until every vehicle had caught up, in steps of 5 | Seed 10 | 11 | 12 | 13 |
|---|---|---|---|---|
| With neither fix | 80 | 55 | 50 | 135 |
| With that of bug 701 | Over 150 | 60 | Over 150 | 75 |
| With both | 55 | 60 | 55 | 75 |
