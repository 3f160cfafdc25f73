# Bug 1980: a later footprint was ignored unless there had been a blackout

Status: fixed for a group with an archive. Known from reading, and then shown on real servers.

Two of five servers were cut off for 80 s. Two of the others then lost their disks, and the third booted on a snapshot. A query gave 1 of 21 acknowledged reports with exit 0, and `status` said `healthy`.
That is beyond the limit on lost disks. But the store had a later footprint, and the same disks were held up if the first two servers had been stopped, and not cut off.

**Cause.** Those two had kept the time, so there was no blackout. The new leader did ask the store, as it does after 10 s with no entry, but heeded only a restore's note.

**Fix.** A log that has lost its end seems to have been silent ever since. So the shard now goes on waiting while that answer shows a footprint which its log lacks, and `status` gives the same advice as after a blackout.
A leader that has only yet to apply the last entries asks again in 500 ms.

Asking the store at each reboot was the other way. It would make ordinary restarts wait for the store, where this adds no request.

**Cost.** A thief's footprint could already hold a shard up after a blackout, until it is deleted. Now it can after 10 s without a quorum too.

**What is still missed** is a loss from since the last footprint, which is up to a minute, and one that is met while the store is down. To wait for the store there would let it stop a shard that has merely regained its quorum.

`histories/lost_end_of_a_log_without_a_blackout.py` failed without the fix.
