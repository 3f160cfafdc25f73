# Bug 3132: a cancel succeeded for a command that was done two releases ago

Status: fixed. It is what was left of [bug 2003](bug-2003-a-cancel-succeeded-for-a-command-from-before-the-upgrade.md).

**How it showed.** On 0.2.0 a van did a rollout's command, and its mailbox forgot it. On 0.3.0 the mailbox forgot others. On this release the rollout's cancel exited 0.

**Cause.** A mailbox doubted unknown ids only if it had spent none, since version 3 does not note which letters version 2 forgot.

**Fix.** The directory says on which version the group was founded. If that is 3 or later, there is no such doubt. Otherwise a mailbox doubts unknown ids until all that it forgot before version 4 has expired.

**Cost.** In such a group, the cancel of an id that a mailbox never had can fail for up to 30 days, and needs `--force`. No shard keeps the date at which it reached version 3, which would have shortened that.

**Test.** `mailboxes/forgotten_before_the_upgrade.py through`.
