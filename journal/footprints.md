# Footprints: telling a blackout from a return to snapshots

## The problem

To its servers, a group that is started on snapshots of its disks looks like one after a blackout. Only the store can tell, and 0.1.0 asked it for a backup, or in a pause a *rank*, that was later than the log. That had two faults.

- Both were written about 2 s after a shard had begun to serve. Whatever came in between, such as a pause or a move, needed a rule of its own: bugs 318, 332, 346 and 351.
- "Later" compared series and times, which two histories count independently: bugs 350 and [352](bug-352-a-rank-of-another-series-is-misjudged.md).

## The rule

After a blackout a leader reads the shard's footprints, commits its new era in an entry of its own, stores that entry's footprint, and reads them all again. It serves only if its log has every one's entry.
It asks whether a log contains an entry, and never which of two histories is later.

A leader adds nothing to that entry until the footprint is stored. So any later entry tells its successor that there is nothing to wait for. That needs no new command in the log.

## Options

A toy model of one shard, with blackouts, late writes and moves of the store, was searched to 22 steps. It takes Raft as sound.

| Option | Result |
|---|---|
| Commit, store, then serve | **Chosen.** In 47,584 states it missed no cold copy, and held up no sound group |
| Serve, then store, as 0.1.0 did | Misses a return from before the write |
| Store, then commit | A blackout in between holds up a sound group |
| Let the store be changed before the footprint is in it | Misses, since the snapshots name the old store. So `archive set` and `archive off` wait |
| Keep ranks, and judge them apart from backups | Not modelled. It leaves the first 2 s, and is kept only for what 0.1.0 stored, and for groups whose upgrade is not finalised |

Seven of the first eight tests in `simulation/tests/footprints.rs` failed under ranks.

## What it costs

- After a blackout a shard needs a store that takes writes, where it needed only reads. `status` says so after 5 s, and `histories/blackout_without_the_store.py` follows its advice. To serve anyway would bring the bug back whenever the store was down.
- A commit, and a few more requests to the store, before the first ack after a blackout. The time has not been measured.
- For each shard, one small write a minute, with two listings and the reads that check it.
- A pause no longer keeps the store still. Footprints are written over, and a few backups are added, so that a revocation in a pause survives a restore.

## What failed

**Renewing only while reports arrive.** On snapshots of a running group, shards with reports were held up, but idle ones went on. The simulation then found an ack that was sealed under a lost history's key:
a server needs only some shard's nonces to answer "busy". Our first guess, that the test had revoked no vehicle of the shard that it watched, was wrong. Every shard now renews each minute.

## What is still missed

- Snapshots that name no store, or whose store went back with them.
- Snapshots of a running group that are less than a minute old, or from while its store was failing. Each shard speaks for itself, so some may notice while others serve.
- Notes of moves are still followed, since snapshots of a running group can name a store that was left before the next footprint.
