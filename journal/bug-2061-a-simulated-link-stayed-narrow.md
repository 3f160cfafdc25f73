# Bug 2061: a simulated link stayed narrow after its fault had ended

Status: fixed. This was a bug in the simulation. Found by three storms at c0e8f559, in each of which a vehicle had no ack 15 s after the last fault.

A link worked out when a frame would have left from its rate as the frame was queued. Lifting the limit did not change that, and frames that would queue for over 4 s are dropped. So a site stayed cut off while the storm's 15 s ran.

| Seed | Queued | Link widened | Last fault ended | Link was busy until |
|---|---|---|---|---|
| 7100572 | 394,550 bytes at 10 kB/s | 35.8 s | 59.9 s | 76.1 s |
| 7100774 | 57,199 bytes at 5 kB/s | 34.0 s | 36.1 s | 46.9 s |
| 7101487 | 6,616 bytes at 5 kB/s, behind others | 93.9 s | 93.9 s | 98.4 s |

A storm now tells the link when it will widen, and whatever is still queued leaves then. The 15 s are unchanged. The test is `a_link_is_slow_for_just_as_long_as_it_is_narrow`.

In 7101487 this explains only 4.5 s. Two servers with unreadable files were waiting to hear from their peers. They gave those files up at 98.5 s and 101.7 s, and every log had a leader when the limit came, at 108.9 s. We did not trace those last seconds, or what was in the long frames.
