# A command can fail

A vehicle that answered "FAILED" counted as `done`, so a rollout could not see its failures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| On the radio | Outcome 2 as before, with the digest under type 20 in place of 19. It adds no byte, and 0.3.0 passes over both types and saves `done` | A new outcome: 0.3.0 cannot read such a receipt, so the vehicle would repeat it for ever and take no more commands. A further extra: the longest receipt has no room |
| In flash | The failed command's digest, in what was the record's padding. The record keeps its size and its format | A flag: older firmware would leave it set while it finished another command, which newer firmware would then call failed |
| In a mailbox | The state `Done`, with the receipt `Failed`. Callers are shown `failed` | A stored state of its own, which each rule about forgetting, erasing and restoring results would have had to learn |

A leader logs the failure only in group version 4, and before that logs `done`. A fleet of any size pays nothing for it.
