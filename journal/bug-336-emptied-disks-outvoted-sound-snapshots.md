# Bug 336: emptied disks outvoted sound snapshots

Status: fixed. Found by review of the fix of [bug 269](bug-269-some-disks-of-a-lost-history-are-still-let-in.md).

A group of six went back to snapshots of five servers. Two of those started empty, and the sixth, which had been down since before a blackout, was started too.
`restore --in-place` said that the only three sound copies had entries of the lost history. Only `--trust-later-disks` got past that.

Snapshots run before they are restored, so the emptied disks had an era by then, and counted against the copies' last one. Three of six is no majority.

The command now asks again without the disks that started empty, if at least three of the rest, and over two thirds, started after the same latest era (`cli/src/commands/restore/disks.rs`).
It takes that answer only if it admits every disk. Servers do as before.

Leaving emptied disks out always would have let three lost disks prevail over two snapshots, which is still refused. The cost is that three lost disks, one snapshot and two empty disks now pass, since their eras are just those of this case.

On real processes, the case was refused without the fix and restored with it. `emptied_disks_do_not_outvote_snapshots_nor_help_lost_disks_to` has its disks, and three sets that must still be refused.
