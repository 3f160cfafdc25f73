# Bug 269: some disks of a lost history are still let in

Status: open. Found by review of the fix of [bug 249](bug-249-a-lost-historys-disk-stopped-the-restored-group.md).

That fix stops a server whose logs may be of a history that a restore in place has ended. It lets in two kinds of disk: a copy that was made file by file, and one that has lost its file `directory`.
With either, a server that was added again stalled the restored group's logs, as in bug 249, and `status` blamed the network. We did not look for lost reports or wrong answers, but nothing rules them out, since the two histories give the same terms and indexes to different entries.

No fix has been tried. Each disk looks like a sound one. The first is taken for a cold copy whose server started late, and the second for a disk of the present history.
To stop every such server would have an operator empty sound disks, which may be those that a log needs. The cure is most likely to write the history into the log's own files, and to have a restoration say where the copies' logs ended.

Until then, start a server that had no part in a restore on an empty data directory, as [the guide](../docs/disaster-recovery.md) says.

`histories/added_again_on_a_lost_historys_disk.py` shows it, with `copied` and with `no-directory`.
