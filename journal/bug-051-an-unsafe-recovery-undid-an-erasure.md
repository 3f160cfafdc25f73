# Bug 51: an unsafe recovery brought erased reports back

Status: fixed. Found by the review of 7bb62ac.

Two servers were away during an erasure, and the other three were then lost. The reports could be read again, though the archive's backup had the erasure.

An unsafe recovery never looked at the backup.

The shard's leader now reads its backup, and repeats its erasures, revocations and replaced keys (`server/src/shard/endings.rs`). The log records that this is owed, so it outlasts any leader and needs no command. Until it is done the shard serves no vehicle or reader, and makes no backup.

**This costs availability.** After an unsafe recovery, a shard with an archive waits until its leader can reach the store. If that is gone too, `archive set` with another store lets it go on.

`unsafe_recovery_undoes_erasure.py` shows it, and so does `a_revocation_and_an_erasure_that_only_the_backup_has_are_repeated_before_anybody_is_served` in the simulation, with the store down at first.
