# Bug 160: `send` took a read error of its outbox for damage

Status: fixed.

A tester of the clients found it. One block of the outbox's file gave `EIO` while `send` opened it, and 10 of 100 waiting reports never arrived. When every read failed for one run, that run erased the whole file.
The next run exited 0 in both cases.

`FileFlash::read` gave zeros for an error, and recorded nothing. So the outbox took those records for junk, gave their serials out again, and erased sectors in search of one that read back. It is bug 1 again, in the vehicle.

After a failed read, a `DiskOutbox` now writes nothing and refuses every change until it is opened again. The error says how to give up a block that never recovers.
The cost is that such a block stops the vehicle until someone does that. The C library is unchanged, since a chip's read has no way to fail.

`unreadable_outbox_is_taken_for_junk.py` shows both cases, which were broken before the fix, and follows the error's advice.
A tester then found that `send` did not say how many lines it had taken before such an error, so that a repeat doubled them. It does now, as `send_does_not_say_what_it_took.py` shows.
