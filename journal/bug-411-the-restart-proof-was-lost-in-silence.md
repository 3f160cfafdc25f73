# Bug 411: the restart proof was lost in silence

Status: fixed.

In a full tmpfs the failed write was turned into success. A runtime directory that was deleted, as systemd does to a user's files in `/dev/shm` at logout, left the server writing to a file that nobody could find.
Either way the first sign was that two crashes, with a third server away, stopped acks.

Once a second the server now checks that its file is in place, makes it again if not, and writes it. It empties the old one first, since that may only have been moved.
A failure is in the log, `status`, the metrics and an alert. It does not change health: moving routes would mend nothing.

A folder that was refused at the start is not tried again, since it may be on a disk, and the loop must not wait for one.

The test is `hosts/proof_is_lost_in_silence.py`.
