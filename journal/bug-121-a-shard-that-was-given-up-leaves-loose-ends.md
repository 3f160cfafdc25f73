# Bug 121: a shard that was given up left loose ends

Status: fixed. Found by review of earlier fixes.

Once a shard had lost all five replicas and been given up (bug 30), `status` was `stalled` for good. The API answered `null` for the names of its vehicles. Its archived reports stayed in the store,
where neither `erase` nor retention reached them.

Each needs a leader of that shard, and there was none.

Such a shard now has an unsafe recovery whose one survivor is its backup. The root key names an *heir*, which makes a checkpoint from that backup as a restore does, or an empty one if there is none. The heir is then the
one voter that is left, so the usual repair, cut, skipping of nonce grants, purge and retention follow. Only a log that has settled on five servers grants nonces, since until then a wiped heir could begin it again.

It still takes no vehicle. A backup may be hours old, so to go on from it could admit one that was revoked. The same holds for any child that gets its sessions from it. A query leads its reader one report past
the shard's count, and is there refused as lost. A name that no shard knows is refused too, and is no longer said to be unknown.

The metrics no longer treat such a shard apart (bug 116). The cases of bugs 119 and 123 stay: `recover` may come before the heir has begun, and a list of vehicles from a backup would be short without saying so.

The costs: the directory's format changes. `unsafe-recover` waits for the store and for five servers on behalf of these shards too. An erasure that had reached no backup must be repeated, as after any unsafe recovery,
and until then its archived reports can be read.

`commands/given_up_shard_leaves_loose_ends.py` shows each part, with `status`, `name` and `archive`, and all three failed before. `testing/simulation/tests/given_up.rs` covers erasure, retention, a missing backup, splits
before and after, and an heir that restarts, is wiped or is lost.

A backup under a key that a cure has ended (bug 128) is taken only with `--trust-earlier-backups` (bug 158). A shard that was lost before the cure has no other, but a thief who forged one could erase its archived reports.
