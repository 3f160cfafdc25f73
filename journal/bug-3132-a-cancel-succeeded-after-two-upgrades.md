# Bug 3132: a cancel succeeded for a command that was done two releases ago

Status: fixed. It is what was left of [bug 2003](bug-2003-a-cancel-succeeded-for-a-command-from-before-the-upgrade.md).

**How it showed.** On 0.2.0 a van did a rollout's command, and its mailbox forgot it. On 0.3.0 the mailbox forgot others. On this release the rollout's cancel exited 0.

**Cause.** A mailbox doubted unknown ids only if it had spent none, since version 3 does not note which letters version 2 forgot.

Only a command that was sent on 0.2.0, and has yet to expire, can meet it. So it ends 30 days after 0.3.0 was finalised, at the latest.

**Fix.** To be exact needs the date at which the shard reached version 3, and 0.3.0 did not keep that. We looked for a bound on it in the marks of forgotten results, but later marks replace those.
So in a group that was founded before version 3, a mailbox doubts every id that it does not know, until all that it forgot before version 4 has expired. A cancel that cannot be shown to have come first fails.

**The cost.** A first try at this was taken out, since the recorder, with `2 5 --upgrade 0.1.0`, saw six cancels refused for commands that had never been offered. An id whose fate is on record is now no longer doubted.
That leaves a replaced setting that has expired and been forgotten, whose cancel was refused before too, with `no_such_command`. In such a group the recorder now takes either reason for it.

**Test.** `mailboxes/forgotten_before_the_upgrade.py through`.
