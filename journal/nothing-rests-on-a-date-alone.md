# Nothing rests on a date alone

**The problem.** The guides said that wrong clocks can only misdate reports. Retention kept to that, but mailboxes and workshops compared dates. Eight seconds of fast clocks
[lifted a cancel and destroyed results](bug-4041-fast-clocks-undid-a-cancel.md), ended every pending command, and [renewed a workshop's limit](bug-4047-fast-clocks-renewed-a-workshops-limit.md).
Group time was no help by itself, since it follows the wall clocks through a blackout.

**The rule** is in `shard/write/age.rs`. Something is old only if the date says so and the group has also run for that long, with blackouts counted as nothing.

A mark in a mailbox has a deadline, but no position at which it was set. So the leader works out a *sure date*: the least that the date can be now, if the clocks were right at any one moment of the
last 30 days of running time. No deadline is further than that from the date on which it is logged. So if the sure date has passed a deadline, the group has run for at least as long as the deadline was away when it was set.
That also holds a bar that slow clocks dated in the past. Marks take the type `SureDate`, so a bare date cannot lapse one. A pending command has a position, so it ends once the group has run for the life that it had left there.
At first it too went by the least date since then, and a later spell of slow clocks kept it `queued` for as long as they had been slow by.

| Option | Why not |
|---|---|
| Give each mark a position | It changes three stored types, adds 8 bytes to each of up to 6,000 marks a vehicle, and does nothing for marks that are stored already |
| Draft changes with the sure date in place of the date | It needs no new format. But a replica also caps `pushed_out` by that date, so a sure date that lagged would lift a bar that had been pushed out |
| Believe a date once it has lasted for an hour | A wrong date can last longer |
| Never end a command by date, and let later ones wait | After a real blackout of a day, every new command would wait for a day |

**What it costs.**

- After a real blackout, or a spell of slow clocks, letters and marks are kept that much longer, and for 30 days at most.
- A command that expired in a blackout is not offered, but reads `queued` until the group has run for its life.
- Fast clocks still end a command if a later one, which has yet to expire by them, waits behind it. The later one is offered, and the order must hold.
- Replicas drop lapsed marks as they apply a change. So a change now says how far its date is beyond the sure one, which needs group version 5. Until then, a cancel or a forgetting amid fast clocks can still drop the other marks of that mailbox.

Expired commands and credentials are still refused by date, since that can be undone.

**Tests.** `commands_and_clocks.rs` in the simulation. The storms already stepped clocks by up to 30 days, both ways and across blackouts, but excused any command that was forgotten after that. They no longer do.
