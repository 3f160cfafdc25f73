# Bug 185: in a restored group, a wipe never ended its reservation

Status: fixed. A tester of the operator's tools found it.

After `safe-to wipe`, the wipe and a return to `healthy`, `safe-to` refused every other server until the whole `--hold` had run out.

A server said that it had begun empty only if it had no replica. But in a group that was restored from the archive, an empty disk is given its first checkpoints before the server looks.
Storage now tells the server whether the directory was empty.

`wipe_never_ends_its_reservation.py` was broken before the fix, and holds after it.
