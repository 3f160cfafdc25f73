# Bug 1352: a restore and an unsafe recovery repeated endings by different rules

Status: fixed. Found by a tester of restores, and by reading.

A restore in the middle of an unsafe recovery revoked a van whose new key was in the backup, and said nothing. The recovery would have given it that key.
By reading, two forks that had each replaced a key once kept whichever key the base had, though the other fork might have ended it later. And only one of the rules allowed for counts of keys that go round.

Both now use `state/endings.rs`. A session only moves up in (keys given, revoked), as credentials do. Two different keys at one count revoke it. A fork may end a key and never gives one, since no disk is tagged.

The tests are in that file, and `histories/restore_revokes_a_van_whose_new_key_was_backed_up.py`.

The storms of restores make these endings too: amid faults, during an unsafe recovery, and just before each loss of disks, when only the store has them.
A first attempt failed on revoked readers. That was the simulation's own restore, which carried no credentials. It now takes them from its sources, as `wrenfield restore` does.
