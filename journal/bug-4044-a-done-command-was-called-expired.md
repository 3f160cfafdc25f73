# Bug 4044: after an unsafe recovery, a command that was done was called `expired`

Status: fixed. A tester who recorded clients under faults found it.

A van did a command while two servers were cut off, and the other three were then lost. The command expired before the recovery. Its sender was told that it had never been offered.

**The cause.** The survivors' leader swept its mailboxes before it had logged the loss. The sweep ended the letter as unoffered, and the loss marks only pending letters as perhaps offered.

**The fix.** A leader sweeps nothing while its shard is short of voters. It serves no caller then either, so nothing else can end a letter. Expired commands now end as `abandoned`, once the shard has three voters again.

**Test.** `mailboxes/done_command_is_called_expired_after_an_unsafe_recovery.py`.
