# Bug 3100: a full server rewrote its log, and left service

Status: fixed. Found by [running a scripted simulation on other seeds](scripted-simulations-on-other-seeds.md). It lost nothing, and ended when room was made.

Two disks of five were full, and a third server rebooted. While it was down, the full servers took what they had missed until 1.1 reserves were left, as [bug 1400](bug-1400-a-full-voter-refused-what-would-have-fitted.md) allows.
One of them then fell below one reserve, and left service. The rebooted server could recover only with word from all five, so the shards waited. This happened on 1 seed of 41.

**Cause.** The last append was charged 4,868 bytes, and fitted. It took the log past the size at which its engine copies long-lived entries to a `rewrite` file, and that file reached 8,374 bytes.
Nothing charges for the copy, and the margin was 3,000 bytes. A real disk's margin is 26 MB, which the unflushed entries of a few shards can exceed. We have not shown it on real servers.

We first guessed that new reports had filled the disk, since only entries that were missed are charged. A trace of the appends showed that they brought 34 bytes.

| Option | Why not, or why |
|---|---|
| Do not reclaim the log on a full disk | The engine's one call also frees and reuses old files, so the log would grow instead |
| Charge each entry twice | That was bug 1400 |
| The engine's call that only deletes | It begins a new file each time, and recovery takes a short file to be damaged |
| Always only delete, on a full disk | One idle replica's hard state would pin the oldest file, and so all the others |
| **Copy only what the disk can afford** | Chosen. Only this one was built (`storage/src/log/reclaim.rs`) |

The log now keeps the size of each live entry, which bounds any copy. If the disk would not be full even after that, the engine reclaims as it likes.
Otherwise everything live is copied at once, but only if the log is over twice that size and 1.1 reserves would be left, so the copy frees more than it takes.
Failing that, the engine is asked to rewrite up to file 0. That copies nothing, begins no file, and deletes the files that nothing needs.

The cost is 16 bytes of memory for each live entry. A log whose dead files are pinned is kept if the disk cannot lend the room to copy its live entries.

`nor_does_a_full_server_spend_its_last_room_on_rewriting_its_log` shows it, on the seed that failed and seven more.

## A possible race, not reproduced

The engine's `must_rewrite_append_queue` saves the marks of discarded replicas before it chooses which files to delete. By our reading, a discarded replica's rewritten entries could return after a crash.
Its discard would have to land in that gap, its file be wholly dead and rotate, and the crash come before the next reclaim. Wipes already made that call, and a full disk's reclaim now does too.
The simulation stands still during a reclaim, so it cannot show this. Real servers recovered from 21 kills in and around a rewrite, and 200,452 reports read back whole.

## Bug 3280: a full disk passed for another failure

On a crowded machine, `a_full_disk_takes_the_server_out_until_there_is_room` failed once in 40 runs, with the log's general failure. The cause of a failed write was given only to the first thread that asked, and another could report sooner.
Every thread is now told that the disk is full.
