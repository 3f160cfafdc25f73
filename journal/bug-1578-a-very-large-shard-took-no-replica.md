# Bug 1578: a very large shard could never take a replica

Status: fixed, with a setting. Known from reading, and then shown on real servers.

With `autosplit off`, one shard was given five million vehicles with long names. A server then lost its disk. It logged that "a message was too long", and could not rejoin. No command or setting would have let it, so each further lost disk brought the shard nearer to stopping.

**Cause.** [Bug 320's fix](bug-320-a-short-checkpoint-or-page-unpacked-to-gigabytes.md) gave a peer's checkpoint a fixed limit, and nothing limits a true one.

**Fix.** `tuning.max_checkpoint_mib` raises the limit, and the refusal names it with a value to try.

The limit could follow the size that the shard claims, but a stolen server can claim any size. To split whatever `autosplit` says would break that setting's promise, and would not help a shard that is already too large.

**Tests.** `one_of_eight_million_is_taken_once_the_operator_allows_it`, and `saved/very_large_shard_takes_no_replica.py`, which takes ten minutes and so is manual.
