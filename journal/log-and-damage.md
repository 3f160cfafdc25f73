# The write-ahead log, and what damage does to it

## A failed disk must not abort the process

`raft-engine` 0.4.2 unwraps a failed sync, and release builds abort on a panic. We give it a file system of our own on which the first
error blows a fuse: later changes are dropped, the engine is told that they worked, and we look at the fuse before reporting a batch as
synced. One sync of its folder bypasses that file system, so we sync the folder just before it, to meet any error first.

By hand, on a loop-mounted ext4 image stopped with the shutdown ioctl and `NOLOGFLUSH`: in 3 of 3 runs the writer got a `Failure`
naming the file, and after a remount the log held exactly the batches reported synced (141, 404 and 822). Filling the image gave
the full-disk message. At that rate the write failed before the twice-a-second check for space noticed.

## What flipping bits and reading its source found

A damaged log is cut back to its longest intact beginning, which replication already treats as an old disk. That was a mistake:
see [damaged logs](damaged-logs.md).

- **The compression flag is under no checksum.** Flipped, it gave an error that we did not count as damage, and the server would not
  start. The test that flips a bit in every byte of a log found it.
- **The engine caches the last block read, per thread, by its place in the log alone.** A thread that opened a second log was handed
  the first one's entry. Seen in the source, then shown by a test. Each read now runs on a fresh thread.
- **Its "tolerate any corruption" mode leaves holes, and a hole panics** (from the source; not run). So we use the mode that forgives
  only the newest file, and set newer files aside until the damaged one is the newest. The price: a flipped bit in an old file can
  cost the whole log after it, even if all that the file held had been cut. It comes back from peers.
- A wrong guess: that a missing file would leave the entries before it. Purging leaves gaps in the numbering too, so the engine
  starts after the last gap, and a replica whose checkpoint does not reach that far loses its entries.
- An older file shortened to exactly the end of a batch looks whole, and by the source the engine then panics at the hole. No crash
  leaves that, but a bad restore could. So only the newest file may be short, and what follows a short one is set aside.

## Cost

On a VM whose cores were all busy, the log's thread used 300 to 550 µs of CPU a sync whether it wrote 1.5 kB or 40 kB, three quarters
of it in the kernel. So syncs a second, which the turn's length sets, are what count. A bare `pwrite` and `fdatasync` took 210 to 310 µs
when appending and 110 to 200 µs over written blocks, which promised that filling each 2 MiB with zeros first would halve the cost.
It did less: 290-430 µs became 240-360 µs at 5 kB a sync, and nothing changed at 40 kB, where files are soon reused anyway.

After 600 MB had passed through it the log took 208 MiB. Recovering 156 MB of entries took 0.5 s. A process with only an idle
`Storage` has 9 threads and 0.5 MB of heap.
