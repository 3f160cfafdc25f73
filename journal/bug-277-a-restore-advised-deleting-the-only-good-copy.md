# Bug 277: a restore advised deleting the only good copy of an object

Status: fixed. Found by review of the fix of bug 244.

The archive had moved since the cold copy, and an object in the old store had kept its size and lost its bytes. `restore --in-place --from` said to delete the later store once `status` was healthy. Nothing had read that object, so it was healthy, and the deletion lost acknowledged reports.

The check compared only names and sizes.

Each shard's leader now reads every object and compares its checksum with the manifest's, in a new step of the probe, `verify`. If one is wrong or cannot be read, the command says to keep the later store.

That costs one read of the whole archive, at the archive's usual pace, after the group has opened. If the command is interrupted the leaders finish reading, and an `archive set` that must compare waits for them. `archive set` itself still compared only names and sizes, which was [bug 294](bug-294-archive-set-moved-to-a-garbled-copy.md).

`restore_advises_deleting_the_only_good_copy.py` failed without the fix.
