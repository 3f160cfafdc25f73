# Bug 3100: a full server rewrote its log, and left service

Status: open. Found by [running a scripted simulation on other seeds](scripted-simulations-on-other-seeds.md). It loses nothing, and ends when room is made.

Two disks of five were full, and a third server rebooted. While it was down, the full servers took what they had missed until 1.1 reserves were left, as [bug 1400](bug-1400-a-full-voter-refused-what-would-have-fitted.md) allows.
One of them then fell below one reserve, and left service. The rebooted server could recover only with word from all five, so the shards waited. This happened on 1 seed of 41.

**Cause.** The last append was charged 4,868 bytes, and fitted. It took the log past the size at which its engine copies long-lived entries to a `rewrite` file, and that file reached 8,374 bytes.
Nothing charges for the copy, and the margin was 3,000 bytes. A real disk's margin is 26 MB, which the unflushed entries of a few shards can exceed. We have not shown it on real servers.

We first guessed that new reports had filled the disk, since only entries that were missed are charged. A trace of the appends showed that they brought 34 bytes.

| Option, none of them built | Against it |
|---|---|
| Do not reclaim the log on a full disk | The engine's one call also frees and reuses old files, so the log would grow instead |
| Charge each entry twice | That was bug 1400 |
| On a full disk, only delete the files that nothing needs | The engine's call for that begins new files each time, and panics at any error. It is the first to try |

`known_issue_3100_nor_if_a_full_server_rewrites_its_log_as_it_catches_up` shows it.
