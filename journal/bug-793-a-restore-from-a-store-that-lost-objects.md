# Bug 793: a restore from a store that has lost objects can leave some unreadable

Status: open, and **its cause is only partly known.** Found by `wrenfield-simulation --restores --seeds 36` at `993dcc26`, in which seeds 21, 22, 26 and 33 failed. The last three still do.

Each storm has an unsafe recovery, a store that garbles uploads for a time, and restores from disks. A restored group is then left with objects that it cannot read or make again.
`status` says so, and a query that needs one fails with `ArchiveDamaged`. None of the four gave a wrong answer.

We listed the store on each side of the restores. Before the second, it lacked 200 or more objects in each, since these storms delete some on purpose. The store also held garbled uploads that no backup named, and the restore copied some of those.
In seeds 22 and 26, one was another version of the very part that could not be read afterwards.

One cause is fixed. `restore::missing` took any later version for a lost purge's work, even one with no voucher. It then left that object, and all missing ones before it, out of what the disks refill. It now wants a voucher, and seed 21 passes.

The other three may be the limit that [bug 602](bug-602-a-restore-ignores-older-pieces.md) gives for sound versions, which these storms do not excuse.
**We have not checked whether the given disks had those reports, or whether the command would have named the loss.** So keep the old disks and the old folder until the new group is `healthy`.

There is no test in CI, for the fix or for the rest, since each of these storms takes minutes.
