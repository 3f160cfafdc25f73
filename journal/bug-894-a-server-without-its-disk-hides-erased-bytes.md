# Bug 894: a server without its disk hides erased bytes

Status: open. Known from reading, and shown by a tester.

A server starts while its disk is not mounted, and joins on the empty folder. `erase --now` then exits 0, while that disk has the report. The bytes go if the server returns to the disk. A disk that `/etc/fstab` lists is safe, since the server then refuses to start.

**Cause.** The group cannot tell an unmounted disk from a wiped one, and records neither.

No fix has been tried. The directory could list the former disk of each member that begins empty as a leftover. `erase --now` would then need a `declare-wiped` after every replaced disk.

**Test.** `archive/server_without_its_disk_hides_erased_bytes.py`, which is expected to fail.
