# Bug 3544: one sender's cancels use up the others' reserve

Status: open. It loses and repeats nothing, and each send that it stops is refused with `no_room`. A tester showed it, after its author had suspected it.

A cancel of an id that a mailbox does not have bars that id for 30 days, in 28 bytes. Those may fill a shard to 40 MiB, and [the reserve](a-rollout-fits.md#sharing-it) ends at 41.
In `mailboxes/cancels_use_up_the_reserve.py` one sender made 1,492 such cancels of 1,000 vehicles each. It then sent short commands within its own share, and another sender's first command was refused.

| Option | Why not yet |
|---|---|
| Share only the last MiB, once cancels have filled the rest | The sender can send and cancel its share again and again, since each round leaves ended letters that count towards no share |
| Count ended letters too | Those that are pushed out leave ids which name no sender |
| Keep a count of bytes for each sender, in the log | It is the fix, and needs a sender in each spent id, which is a new format |

Revoke the sender. Its bars stay, so split the shard too.
