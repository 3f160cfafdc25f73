# Bug 282: an emptied server carries a lost history's layout into the restored group

Status: open. Found by a tester of the fixes of bugs 268 and 273. No fix has been tried yet.

A group with no archive is restored in place twice, the second time from an old copy of `authority/`. A server that only the lost history added is running, against the guide's first step.
A restored server starts on an empty disk, and hears from that one first. The whole group then takes the lost layout, and stops acknowledging and answering.
In one run four logs forked, and in one `status` said `healthy` while a vehicle got no ack.

An empty server has no restoration, so it believes the stranger. When it then hears of the open restoration, `Directory::merged` keeps the lost layout, seeds and series,
which are later, under the present history's name. Its peers merge that.

The likely cure is to take a directory whole if its history has ended one's own, which needs its secret too. Bugs 269, 281 and 283 want the same rule, so they should be mended together.

`emptied_server_carries_a_lost_layout.py rekey` shows it.
