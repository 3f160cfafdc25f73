# Bug 2022: a lost history's erasure left a held command

Status: fixed. Found by a tester of restores.

An erasure destroyed a held command, in a history that an unsafe recovery gave up. A restore that was given those disks took the erasure, but the command could be released and delivered.

**Cause.** The recovery holds every pending letter, which dates it anew. The erasure's bounds go by a letter's last change, so they missed it.

**Fix.** A restore ends that vehicle's pending letters that had ended in the other history by the time of its erasure.
To end them all, as a recovery's repeat of an erasure does, would also take queued commands that the erasure had spared.

**Test.** `histories/lost_erasure_leaves_a_held_command.py`, also with `split`.
