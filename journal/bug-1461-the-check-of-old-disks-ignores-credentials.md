# Bug 1461: the check of old disks ignored credentials

Status: fixed. Found by a tester of bug 1061's fix.

`inspect --left-behind` passed a disk with the only record that a reader was revoked. It compared five fields of each session, and nothing else.

Now `shard/state/facts.rs` lists all that users have put in a shard or a directory, as *facts*. Each has a level that only rises, and a hash. A restore records the furthest of each, and one rule compares a disk with that.
The state, the ledger, sessions, erasures, mailboxes, letters, the group's record and credentials are each taken apart whole there. So a new field does not compile until someone has decided whether it is a fact.
That also brought in registrations, alarms, workshops' records, blocked names, rolls, moves of the archive and settings.

To compare logs' positions would miss nothing either. But an idle group commits probes, so every disk would fail, and nothing would say what to repeat.

**Cost.** A disk that is much older than the restore's sources can name a command that the group has since forgotten.

The case is `histories/left_behind_names_every_kind.py`, under number 1461.
