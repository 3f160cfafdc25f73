# Bug 400: a stand-in spoke for a stopped shard

Status: fixed.

Found when `the_control_groups_heir_may_restart_lose_its_disk_or_be_lost_itself` began to fail, with "a command waits".

## The test had depended on its layout

It loses three servers, and wipes a fourth, the heir. At 470dfff1 its seed gave a layout in which every shard of the heir's had lost three voters, so the
unsafe recovery covered them all. The same seed now gives three shards that have lost two. The wiped disk is their third loss, which nobody has accepted,
so they rightly stop. `unsafe-recover` refuses then, and says to name the empty server as lost too. The test did not follow that advice.

So the stop is no regression. At 470dfff1, with the heir wiped at once, 2 of seeds 1 to 8 fail too.

The test now follows the advice where the command would give it. It keeps seed 1, and goes on through further seeds, all of which must pass, until
one lets the wiped heir stay in the group as before. That is seed 4 today.

## The advice could be missed

The command learns of empty disks from `status`. For a log with no leader, `status` took the first reply. That could come from a holder that the planner had
named as a stand-in, and that had never joined. It listed the founding voters, and no empty disk. With seed 2, four of nine servers gave such a status.
By the command's rule, it would then not refuse, and would wait for a repair that cannot happen. No report was at risk.

A replica that has applied something now outranks one that has not. The test asks every server, and fails without the fix.
