# Bug 269: some disks of a lost history were still let in

Status: fixed. Found by review of the fix of [bug 249](bug-249-a-lost-historys-disk-stopped-the-restored-group.md).

That fix stops a server whose logs may be of a history that a restore in place has ended. It let in three kinds of disk: a copy that was made file by file, one that had lost its file `directory`, and any whose server was up while the group was shut.
With the first two, a server that was added again stalled the restored group's logs, and `status` blamed the network. With the third, `restore` said that it had succeeded, and the group went on with the lost history's logs.

Nothing on a disk said whether it had run on after the cold copy. But a cold copy is taken while every server is stopped, so what follows is in a new era of group time, whose name is partly random.

- Each disk notes in its log, in the same write as the entries, the last 16 eras in which it took any, and the restoration that it has joined (`directory/provenance.rs`). Its shards' checkpoints stand in if the log is lost.
- `restore --in-place` asks every server for its eras, and the restoration lists those of the disks that agree with most. It refuses, before it shuts the group, if a server that is up has a later one.
- A server that ends in an era which is not listed stops when it hears of the restoration, shut or open. It deletes nothing. A disk that is older than all of them is sound.
- A server whose log is of a later history than its directory, as when that is lost, takes only directories from its peers until it has caught up.

Where each log ended, by term, was the other choice. That needs a list as long as the shards, and snapshots elect leaders in the lost history's terms before they are restored.

The first attempt went by each disk's last era alone. A lost leader that had never stopped then sent its entries to the copies, and its era passed for theirs. So a copy also notes where it stood when it first started as one.

`restore` also waited without end if one voter of a log on file copies was down, since after a blackout a log needs them all. It now refuses after 30 s, and says what to do.

The directory's format is 23, and a restoration takes about 10 bytes more for each era. A server writes to its log once more in each era. If most servers were down during the copies' last era, or only some disks are snapshots, `restore` takes the rest for lost ones until it is given `--trust-later-disks`.
The rule of bug 249 stays: an original disk or a snapshot that missed the whole restore must be emptied, sound or not, since eras cannot tell about snapshots of a running group.

Eras alone missed a lost server that the copies had followed before the restore, and a majority of lost disks. Those are [bug 323](bug-323-the-copies-had-followed-a-lost-server.md).
They also miss a lost disk that took entries only in the moment before its server learnt the time, and never ran again. That is among the [limits](../docs/limits.md#a-restore).

`added_again_on_a_lost_historys_disk.py` with `copied` and `no-directory`, and `lost_disk_among_the_copies.py`, failed without the fix.
`a_lost_historys_disk_stops_whether_the_group_is_shut_or_open_and_a_sound_one_joins` holds the servers' rule in simulation, and one storm of restores in four has the fault.
`copy_taken_while_most_were_down.py` follows the advice to give `--trust-later-disks`.
