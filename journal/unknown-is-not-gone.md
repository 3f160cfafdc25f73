# A read of flash gives a record, a proven absence, or "unknown"

## The problem

The outbox had one answer, `None`, for a record that was destroyed and for a chip that was not answering. Each caller guessed which it was. Runs of the C library against real servers showed five wrong guesses:

| Bug | What happened |
|---|---|
| 3004 | An urgent report that could not be read was taken for saved, and erased unsent |
| 3005 | A vehicle waited for an ack before it would read a report again, though nothing was in flight |
| 1365 | Across a hole the vehicle could not say which kind of report the group had last, and sent both |
| 3006 | An urgent report was given up while a delayed packet could still save it |
| 3007 | A chip that erased but took no write had its last checkpoint erased |

The random lives in `tests/flash/lives.rs` had no urgent reports, so they were given those first, with sleeping chips, refused writes and delayed packets. Eight of their ten tests then failed. Six of those ended in a panic that nobody had reported: an ack that storage failed at left the urgent report's opening position behind the outbox.

## The design

**`Outbox::examine` gives `Found`, `Lost` or an error.** A record is lost only if it cannot be read both before and after a checkpoint can. `vehicle/account.rs` turns a position into an `Account` from such readings alone, and only an account erases or renumbers. An unknown is an error, so `?` makes the ack as if it were lost.

**An outbox that is open has been proven.** Flash that shows no checkpoint must read back a write in `open`. Before, it passed for blank until its first write, and an urgent outbox that seemed blank had the vehicle renumbered.

**The write goes to a sector that has no reports** ([bug 2045](bug-2045-misreads-from-a-boot-erased-the-outbox.md)). That is the first, and from 16 sectors up the middle one too. With only four, the first must be lent to one of the two checkpoints.

**A checkpoint is erased only when the other has just been read.** The last resort of writing over the only one is gone. The first sector is the spare that takes its place. Four sectors have none to spare, so there each mirror keeps room for three more checkpoints.

**The outbox's version is 7,** so no earlier release can run between two runs of this one. A note of this release therefore lists every place that its urgent report may have, and the group's count decides across a hole. That replaced the anchors, and the second form of dated report. Neither had been released.

**The urgent outbox also stores where the ordinary one had got to** ([bug 1043](bug-1043-a-failed-checkpoint-renumbered-a-vehicle.md)).

**An inbox stakes only its exposed slots, ever.** Its proof is the record's complement and then the record, so each bit of the slot has read both ways. Two slots are never staked. They are refused while they show no record, and are then as safe as three.

**No unknown stops the vehicle for good.** It is tried again at each retry. After 30 s, a chip that holds back the other outbox's reports is counted across, or set aside. Nothing of it is given up, and [the count is checked later](bug-3155-a-silent-chip-believes-a-clones-count.md).

## What lost

| Option | Why not |
|---|---|
| Prove every absence by a write | Flash that reads but takes no write could never pass a hole, and a write in a spell erases free sectors |
| A call that formats new flash | Firmware would call it whenever `wrenfield_init` failed, which is the same bug |
| Pin one checkpoint to the first sector | By arithmetic, that sector would wear four times as fast as the rest of 64 |
| Keep the overwrite, after a test write | A full flash may have no room for the test, and a power cut would still take the last checkpoint |
| Refuse every inbox of two slots | It would strand the record of a deployed one |
| Require four slots | Three are safe, and their one failure is a refusal |

## Wrong guesses

- Removing the overwrite was meant to end bug 3007. The lives were still renumbered, since a checkpoint's second pass erased the newest sector, which alone showed how far the front had got.
- Bug 1043 was to stay as a limit that only renumbers. One life lost a sound report to it: with a hole as well, the count was out by one.
- A push that failed in an empty outbox kept the whole ring from the mirrors, and three lives never emptied.
- The first sector at first held a checkpoint in flash of any size, so that it cost no room, and the middle one was a stake from five sectors up. Each fault alone passed. Power cuts, refused writes and boots that misread, all together, renumbered 15 of the first 424 lives: one fault left the only checkpoint in the stake, and the next erased it.
- Those lives also showed that two urgent reports which were set aside held back the ordinary ones, in a flood of empty packets.

The Cortex-M4 example grew from 125,576 bytes to 130,512, with [the clock](made-ms-is-a-bound.md). That leaves under 600 of its 128 KiB.

## What is left

[The firmware's guide](../firmware/README.md#flash-that-ages) has the limits. A sector that alone reads as erased, for as long as others answer, cannot be told from one that is wiped. Its reports are counted as lost.
