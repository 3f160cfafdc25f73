# Bug 755: a plan from release 0.1.0 still gave a deaf group

Status: fixed. It is the rest of [bug 381](bug-381-the-documented-anycast-set-up-was-deaf.md).

That release's `examples/plan.sh` bound each server's vehicles' socket to the server's own address. `init` took such a plan as it was, and `restore` copied it from the old folder, so nothing answered at the anycast address.

Both now treat it as they treat a list. If a plan names no router and no anycast address, a server whose vehicles and peers share an address off loopback listens on every address. To refuse the plan would have stopped a recovery for something that can be mended.

The case is `released/old_plan_is_deaf.py`.
