# Bug 6: a tracker whose flash was full went silent for good

Status: fixed. Found by the review of 7bb62ac.

**How it showed.** A tracker filled its flash out of coverage, and the group had a fresh rekey. One power cut while it stored the new handshake key left it unable to store any
checkpoint, so it never took the key and never emptied its flash. Misreads, a stuck bit and a damaged sector led to the same state.

**The cause.** Checkpoints are mirrored in two sectors. One that was lost lay among the sectors in use, which are never erased, or was taken for reports. The other is
erased only while its twin is as new. Delivery needed a checkpoint, and only delivery could free room for one.

**The fix.**

- The record that begins a sector of reports names the sector that the ring came from. That shows which sectors it passed over, so a mirror may take one back. A sector
  that merely seems empty is still left alone.
- A lost mirror gets a sector before reports get another.
- A handshake key that cannot be stored is used from RAM, and stored after the next ack.
- If a position or a lost report must be recorded and only one sector will take checkpoints, that sector is written again in place.

A mirror that has fallen behind is also no longer appended to after a boot, since its erasure may have been cut short.

**The cost.** Each sector of reports has four bytes less room. A power cut during the rewriting in place leaves no checkpoint, and may have some reports saved twice.
That needs a full flash, a bad sector and a destroyed report or a renumbering, and the tracker would otherwise never deliver again.
The Cortex-M4 example grew from 76,980 bytes of flash to 78,716, with the fixes of bugs 14 and 17.

**The tests.** `vehicle/tests/flash/lives.rs` runs 1,000 random lives for each of six mixtures of faults. Five of the six failed before the fix.
`testing/reproductions/saved/full_flash_bricks_tracker.py` is the first case, on the C library and a real group.
