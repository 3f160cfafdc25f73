# The outbox on disk

A vehicle's power goes with its ignition, its flash wears, and nobody is there to repair it. These choices were reasoned, not raced.

- **One append-only file, not an embedded database.** The outbox is a queue that fits in memory, and is read only at boot.
- **One sync a report.** Syncing each release too would double the writes. A release rides on the next record instead; if power fails
  first, the reports come back with their old position, and the opening ack releases them again.
- **Damage is stepped over.** Refusing to start would silence the vehicle until someone visited it. Each record says where the
  queue's front is, so a bad one costs only its own report, and `damaged_bytes` tells the caller. A bad *last* record cannot be told
  from a push that never returned, and is dropped without notice.
- **After a failed write or sync the file is rewritten from memory**, since what it holds is then unknown.

The tests cut the last write at every byte, and flip a bit in every byte of a record. They cannot show that the syncs are real, so
once, by hand, a process pushed and released 900-byte reports on a loop-mounted ext4 image until the shutdown ioctl with `NOLOGFLUSH`
stopped it. In 20 of 20 runs, every push that had returned and was not released came back in order, under its own number. In 16 the
push under way had survived too, so a caller that retries a failed push after a reboot may store it twice.
