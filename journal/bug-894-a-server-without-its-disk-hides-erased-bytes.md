# Bug 894: a server without its disk hides erased bytes

Status: fixed. Known from reading, and shown by a tester.

A server starts while its disk is not mounted, and joins on the empty folder. `erase --now` then exits 0, while that disk has the report. The bytes go if the server returns to the disk. A disk that `/etc/fstab` lists is safe, since the server then refuses to start.

**Cause.** The group cannot tell an unmounted disk from a wiped one, and records neither.

**Fix.** Each server tells the control group the identity that the file system gave its data directory. From group version 3, a change makes the member's former disk a leftover, which `erase --now` and `status` name.
The first idea was to list each member that begins empty. That would miss the return to the real disk, which hides the folder under the mount point, and would list a disk that was emptied in place.

**Cost.** After a disk is replaced or formatted, `erase --now` needs one `declare-wiped`.

**Test.** `archive/server_without_its_disk_hides_erased_bytes.py`.
