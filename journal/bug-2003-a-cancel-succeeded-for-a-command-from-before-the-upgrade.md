# Bug 2003: a cancel succeeded for a command that was done before the upgrade

Status: fixed. Found by a tester of readers and commands.

**How it showed.** On 0.2.0 a van did a rollout's command, and 40 settings pushed it out. After the upgrade was finalised, the rollout's cancel exited 0.

**Cause.** A cancel went by the spent ids, and group version 2 keeps none for a done command.

**Fix.** Before its first spent id, a mailbox notes the latest expiry among the letters that it has forgotten. Until that date, the cancel of an id that it does not have fails.

The tester also saw a repeat run twice. Release 0.2.0 had kept neither its id nor its dates, so that is what is left of [bug 901](bug-901-a-cancelled-command-ran-after-its-expiry.md).

**Test.** `mailboxes/forgotten_before_the_upgrade.py`.
