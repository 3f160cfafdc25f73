# Bug 1092: a refused `recover` retired a server

Status: fixed. Found by a tester of new fixes.

`recover 6` was meant for a staging group, whose reader's credentials were in the environment, while `--dir` was production's. It was refused, but had retired server 6 in production's plan. The next `rekey --fresh` removed that sound server.

The fix of bug 824 excuses readers from the comparison of groups, since they change nothing at a server. But `recover` retires stolen servers first, so that it never listens to a thief.

It now begins by checking that its credentials are those of an admin of the folder's group. An admin's `recover` that fails later still leaves the named servers retired, since they were declared stolen.

The case is `commands/refused_recover_removes_a_server_of_another_group.py`.
