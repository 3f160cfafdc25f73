# Bug 121: a shard that was given up leaves loose ends

Status: open.

Once a shard has lost all five replicas and been given up (bug 30):

- `status` is `stalled` for good, so `status --wait` never succeeds, and a later stall changes nothing in it.
- The API answers `null` for the name of one of its vehicles, as if there had never been one. Commands say that it may have been in that shard.
- Its archived reports stay in the store. `erase` is refused, and retention does not reach them.

Each needs a leader of that shard, and there is none. The next step is to begin its log again from its backup in the archive, or empty and refusing every vehicle, with the rest of its history marked as lost.

`commands/given_up_shard_leaves_loose_ends.py` shows each, with `status`, `name` and `archive`.
