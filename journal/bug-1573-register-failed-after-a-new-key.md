# Bug 1573: `register` failed for good once a key had been replaced

Status: fixed. Known from reading, and then shown on real servers.

An enroller enrolled a van, and the root key gave it a new key. Every later `register` from the enroller's list exited 1, said that the name "was enrolled twice", and advised choosing another. The other vehicles were registered.

**Cause.** A list knows only of keys that were replaced from its own folder, and the command took any other key for a second enrolment.

**Fix.** It passes over a vehicle that the group has under that name with a replaced key, and notes that the listed key does not work. Any other clash is still an error.

**Cost.** A name that really was enrolled twice gets only that note, if the first vehicle has also had a new key. The group does not keep earlier keys, so nothing can tell the two apart.

**Test.** `commands/register_fails_after_a_new_key.py`.
