# Bug 1441: a cancel succeeds for a command that a restore lost

Status: open. Found by a tester of the fixes to mailboxes and restores.

**How it shows.** A van stores a command that is later than the last backup. After the restore, the sender repeats it and cancels it. That exits 0, but the van does it, and its result is dropped.

**Cause.** Only letters that survive a restore are marked as perhaps offered. A repeat that is signed anew looks like a new command.

**Not yet tried.** After a loss, count every new letter as perhaps offered until its vehicle has shown that it holds none. Let a receipt correct a letter that was thought never to have been offered.

**Test.** `mailboxes/command_after_the_backup.py cancel`, which is expected to fail.
