# Bug 3132: a cancel succeeded for a command that was done two releases ago

Status: open. It is what was left of [bug 2003](bug-2003-a-cancel-succeeded-for-a-command-from-before-the-upgrade.md).

**How it showed.** On 0.2.0 a van did a rollout's command, and its mailbox forgot it. On 0.3.0 the mailbox forgot others. On this release the rollout's cancel exited 0.

**Cause.** A mailbox doubted unknown ids only if it had spent none, since version 3 does not note which letters version 2 forgot.

Only a command that was sent on 0.2.0, and has yet to expire, can meet it. So it ends 30 days after 0.3.0 was finalised, at the latest.

**What failed.** In a group that was founded before version 3, a mailbox doubted every unknown id until all that it forgot before version 4 had expired. That passed the test below.
But the recorder, with `2 5 --upgrade 0.1.0`, then saw six cancels refused for commands that had never been offered. Every group that old would have had such refusals for up to 30 days, however long it had run 0.3.0. So the fix was taken out.
A fix needs the date at which the shard reached version 3, and 0.3.0 did not keep that.

**Test.** `mailboxes/forgotten_before_the_upgrade.py through`.
