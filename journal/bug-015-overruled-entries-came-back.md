# Bug 15: recovery on four threads brought back overruled entries

Status: fixed. Found by the review of 7bb62ac.

After a restart, the log gave back entries that a later leader had replaced. No harm to users was shown.

`raft-engine` replays runs of files on several threads, and merges the results. A run in which the replacing entries had since been discarded no longer showed that they had replaced anything.
The simulation used one thread, and servers four.

Servers now use one too, and the setting is gone. A start therefore reads its log files one after another. We have not measured what that costs.

The test is `entries_that_were_overruled_in_a_later_file_stay_gone` in `storage/tests/disk/log.rs`.
