# Bug 3: the scrubber read the page cache

Status: fixed. Found by the review of 7bb62ac.

A bit flipped on a device, and its disk was still called verified after a whole pass. A reboot then showed the damage of three disks at once.

The scrubber opened pieces and checkpoints like any reader, so it checked what had been written. The simulation hid that, since it damaged the cache along with the disk.

It now drops a file's cached pages before it reads it, as the scrubber of the log always did. So does the second try at a piece that was unreadable.
The cost is that every pass really reads the device, and that a query just after it may have to as well.

The tests are `a_scrub_finds_decay_that_the_page_cache_hides` in `simulation/tests/damage.rs`, and `saved/scrub_reads_the_page_cache.py`. Storms now flip bits beneath the cache too.
