# Bug 1649: settings that were changed in a pause were in no backup

Status: fixed. Found by a tester of restores.

Zones were named while the archive was paused. A restore dropped them, and the loss of one zone then stopped all acks. The quota, a fresh rekey and finalising an upgrade were missed likewise.

**Cause.** A pause had its own, shorter, list of the changes that bring a backup.

**Fix.** There is one list, `has_every_change`, which names each field of the directory. A pause differs only in how it treats the manifest, and in making no routine backup.

**Cost.** Each such change in a pause adds one backup of each shard, which stays until the pause ends.

**Test.** `backups::settings_and_a_fresh_rekey_are_backed_up_in_a_pause`.
At first it passed without the fix. Like two older tests beside it, it sent two settings of the archive at once, so the one that it was about need not take effect. Each now sends one.
