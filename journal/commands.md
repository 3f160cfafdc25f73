# Commands to vehicles

[The guide](../docs/commands.md) has the promises and the bytes. This page has the reasons.

## The shape

A vehicle sits behind a carrier's NAT, and anycast may take each of its packets to another server. So no server can call it, and no server can
own its commands. Two things are already certain to happen: its packets reach its shard, and an ack comes back. Commands ride on those.

- **The mailbox is part of the shard's replicated state,** beside the session. It therefore gets the log's durability, and goes wherever the session
  goes: checkpoints, moves, splits, backups and restores. It is in a map of its own, so a session with no commands pays no memory.
- **An ack only hints.** No reply may be longer than its packet, or the group would amplify floods. The hint is one byte, which fits the shortest packet's ack.
  The vehicle then fetches with packets that it pads, and it asks for all pieces at once. So even the longest command takes one more round trip.
- **A fetch is a write the first time.** The shard logs "offered" before any byte leaves. That is what lets `cancel` promise anything: the log orders the two.
- **The sender signs, and the servers only carry.** Any server can open any vehicle's traffic, which is tolerable for reports but not for a door's lock.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What stops a replay? | The vehicle remembers 32 ids, and a floor under the issue dates of the rest | Numbers from the server: a stolen server could renumber an old command, and a restore would give a number out twice. A signed high-water mark: independent senders would have to agree on an order |
| Who names a command? | Its sender | The server: a retry after a lost answer would make a second command |
| How does a vehicle trust a sender? | By the root's record in the group's list of credentials | A certificate of its own: a new root would strand every waiting command. The list is signed again by each new root anyway |
| One signature for a fleet? | One for each vehicle | A Merkle path costs 640 bytes of radio at a million vehicles. A signature over "all" could be sent to any vehicle |
| Where do results go? | In the mailbox | In reports: they would wait behind a backlog, and every reader would have to tell them apart |
| How does a fetch travel? | As an empty packet, through the path that reports take | A call of its own would repeat routing, retries, quotas and key handling |
| After a restore? | Hold all that is pending | To offer them may run a command whose cancellation was lost. To drop them loses work silently |
| What is the feed? | Each command's latest state, in order of change | A log of every change would need its own retention. Change numbers come from group time, so a cursor outlives a split |

`--held` and `cancel --force` are not defaults, because each gives up a promise that the operator should know of.

## How it is checked

| Where | What |
|---|---|
| `testing/simulation/tests/commands.rs` | One test for each promise, including a cancel that races a failover, and a server that alters commands |
| The storms | About half of the seeds send, repeat and cancel commands through every fault, and check what each vehicle's application was given |
| `crates/tools/cli/tests/processes/mailboxes.rs` | The CLI and the API on real servers, through crashes of servers and of the vehicle |
| `crates/protocol/vehicle/tests/protocol/inbox.rs` | The inbox against replays, forged senders, power cuts and a narrow path |
| `testing/reproductions/mailboxes/` | A record of what senders were told and vehicles were handed, while real servers fail. Also the time to queue for a whole fleet |
| The drill, with `[commands]` | `smoke`, `trap`, `disks`, `keys` and `churn` send, repeat and cancel commands. `check/tests/histories/mail.rs` plants each fault that its judge must catch |
| `testing/fuzz` | `envelope`, `replies-to-inbox` and `to-mailbox`. The first two also assert that only what was signed is trusted, and none is handed over twice |
| `testing/models/protocol/commands.vp` | The signatures, with every server in an attacker's hands |
| `firmware/check`, `examples/python/check` | The tracker in QEMU through resets, and a second implementation of the specification |

## A million at once

`whole_fleet.py 1000000 50000` runs six servers with 12 shards on one 32-core machine, with a release build of 93c92401 and a real disk. Another 50,000 vehicles report each second.
The machine had other work, so its load average is given. These are all the runs that ended.

| Load | Queued in | Worst second's p99, before and meanwhile | CPU a report, before and with a million pending |
|---|---|---|---|
| 30 to 60 | 25.5 s | 109 ms, 112 ms | 18.7 µs, 23.3 µs |
| 35 to 80 | 44.4 s | 111 ms, 138 ms | 18.2 µs, 24.0 µs |
| 90 to over 170 | 95.6 s | 274 ms, 6,980 ms | 18.8 µs, 25.1 µs |

The last misses both goals. Its driver lagged by a second, and its router dropped 121,000 datagrams. One more was stopped at a load of 200, when p99 was 1.5 s before any command.
An earlier figure of 71 s was a debug build's, so the wrong guess was that signatures needed a faster check.

**An empty mailbox** costs one comparison a packet while its shard has no command pending. Of 13,468 samples of the servers before any command, none was in a function of the mailboxes. That cannot see the comparison, which is inlined.

**Pending commands are not free.** With every shard 70% full, reports cost a quarter to a third more. A profile gave about 8% to encoding the mailboxes in checkpoints, 3% to the lookup for each packet, and 1% to the sweep.
Signatures were encoded a byte at a time, and no longer are. That gain was not measured.

## The drill's commands

`smoke`, `trap`, `disks`, `keys` and `churn` each passed at their first run, and so did `gray` and `wan-promises-in-a-collapse` with `[commands]` added. A small copy of `upgrade` failed twice, both times by the driver's fault.
It first sent in one burst all that had fallen due before the upgrade was finalised, and was still sending when the drain ended. It then read 150 mailboxes one at a time, and reached only 134. It passed once both were mended.

## Not done

- In the drill, only vehicles of their own take commands, and events that name vehicles do not touch those. An inbox for each of the fleet's would triple the driver's memory.
- Each checkpoint encodes all of its shard's mailboxes again, which is why they are held to 32 MiB.
- Vehicles do not learn of a sender's revocation. Only servers enforce it.
- A return to snapshots that nobody announces does not hold commands. The vehicle's own record still stops a repeat.

## Bugs

**601: after a restore, the feed never said that a command was held.** The hold was numbered at the backup's time, which was behind the readers' cursors.
A restore or an unsafe recovery now gives every command a new number. Pinned by `testing/reproductions/mailboxes/feed_misses_a_restore.py`.

**620: a repeat brought a cancelled command back.** Changes of a setting pushed it out of the mailbox's last 32, and `send --key` signs with a new date, so nothing knew it.
A mailbox now keeps the ids of those that were never done, until they expire. Pinned by `testing/reproductions/mailboxes/repeat_revives_a_cancelled_command.py`.

**621: `command send` succeeded for a key whose command had been cancelled, or had expired.** It now fails. Pinned by `commands_are_done_once_and_in_order_through_crashes_of_servers_and_of_the_vehicle`.
