# Bug 892: a purge passed over a rehearsal that was made from disks

Status: fixed. Found by a tester of restores.

A rehearsal and then the real restore had the same `--to`. `erase --now` exited 0, while the rehearsal's folder had 20 of 20 reports.

**Cause.** Only the copying of objects left notes in `copies/`, and a restore with `--to` copies none.

**Fix.** Such a restore now notes its original, and any other group in the store that has noted the same one. It could have written under the old group's id, as other restores do. But that would give the store a folder for a group that it has never had.

**Test.** `archive/purge_passes_over_a_rehearsal_from_disks.py`.
