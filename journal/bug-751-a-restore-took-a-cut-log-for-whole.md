# Bug 751: a restore took a log that was cut short for a whole one

Status: fixed. Found by an independent check.

An interrupted copy, or a backup tool that leaves out folders named `log`, gave disks without their last entries. `restore` said nothing, so reports and a revocation were lost, and the guide then had the sound originals wiped.

The log's engine takes any short end for a torn write. A server tells them apart by its record of synced lengths, and `restore` now checks every log against that record. It names those that fail, and asks.

The case is `histories/restore_takes_a_cut_log_for_whole.py`.
