# Bug 1363: power cuts left a full flash with no room for a checkpoint

Status: fixed. Seen by a tester of vehicles, in random runs.

Two or three trackers of 300, with four sectors and frequent power cuts, stopped delivering for good. Each ack returned `WRENFIELD_FLASH_FAILED`.

In a full flash, checkpoints may use only the sectors that the ring of reports is known to have passed over. The one proof was the next sector's start, which names the sector that the ring came from.
After power cuts that can be a sector that got no report, and was erased later. The sectors of checkpoints then seemed to be in use, and none could be erased again.

There are now two more proofs. One is that the sector begins with a checkpoint. The other is that the last report before the next start can be read in an earlier sector. Neither takes an empty look for proof, and both apply to flash that is stuck already.
A sector that has only a torn start is also begun again. That was the first guess at the cause, and was not enough.

The test is `checkpoints_can_be_written_after_any_run_of_power_cuts`.
