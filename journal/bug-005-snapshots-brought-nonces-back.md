# Bug 5: snapshots of the disks brought nonces back

Status: fixed. Found by the review of 7bb62ac.

After every disk was put back from a snapshot, hundreds of nonces sealed a second, different ack under the same key.

A nonce was a grant's number and a counter from zero, and only the log remembered which grants had been made.

A process now draws 48 random bits for each range: where its counter starts, and a salt of 3 bytes. Grants still make a repeat impossible on sound disks. If a range is granted twice,
to processes that seal *a* and *b* acks, they share a nonce with a chance of (*a* + *b*) in 2^48, and the two acks would also need the same key. A random start in the old 9 bytes would have
cost nothing on the wire, but would have given up that certainty. A salt alone would have left one chance in 2^24, however few acks were sealed.

The vehicle protocol is version 4. Every ack is 3 bytes longer, so an ordinary one is 29. No reply may be longer than its packet, so a retry is padded to 54 bytes and not 51, and a packet with a report
of under 4 bytes is padded to 42. Extras have 217 bytes and not 220. A process that is resumed from a snapshot of its memory still repeats its nonces, as `docs/limits.md` says.

`processes_that_are_granted_the_same_range_use_different_nonces` in `keys` and `testing/reproductions/saved/snapshot_reuses_nonces.py` show it. A salt would hide a range that was
granted twice, so the simulation, the lab and the audit now check for that too.
