# Urgent reports

**The problem.** After eight hours without coverage, an SOS was saved after 14, 49 and 198 s on three radios, since it stood behind 5,760 older reports.

| Option | Why not, or why |
|---|---|
| A second stream with a session id of its own | Every vehicle would be two sessions. Revocation, key replacement, erasure, names, quotas, the list of vehicles, alarms and restores would each need a rule for the pair, and one that was missed would be a leak. Not built |
| Send a copy ahead, and the original in its turn | It would be saved twice. Not built |
| Let the shard take it out of order | It opens a gap. Not built |
| **The vehicle gives it the next sequence number** | A report has no number until it is sent. Servers see nothing new, so all that covers a session covers it, and it works with the previous release |

The price is that a session's order is no longer always the order of making, and that urgent reports go one a round trip.

## What made it safe

**Reports that were sent keep their places.** After a reboot that is all of them, for all that the vehicle knows. A handshake fences them off, but only when the first packet under its ticket arrives, and an old one may arrive first.
A packet of one report is a conditional write: the shard saves it only if the session is exactly there. So the urgent report opens the ticket alone. With a second report in that packet, the shard might skip the first and save the second.

**No record says where it was put.** Nothing is sent beyond an urgent report until it is saved, so only two histories can lead to a position, and the hash tells them apart. A durable record of the place would have had to be undone whenever an old packet won.

**Two outboxes must change as one.** The urgent outbox first notes the position. Then the other moves to it, and then the urgent report is erased. A boot that finds both at the same position finishes the last step.

**Across a hole in flash** no hash can be taken, and the last report counted may be of either kind. The vehicle keeps both, so one is saved twice and none is lost.

## What it gives

On the vehicle's rig, the wait from the link's return is at most two round trips in each of 24 cases. They are 8 or 30 hours away, the link lost in calm or in mid-backlog, with or without a reboot, and the report made before or after.

In one drill of `workloads/urgent.toml`, on a machine so busy that the driver ran 0.6 s late, 461 urgent reports waited 147 ms at the median and 942 ms at p99, while their backlogs took 22 s. Every check held.
The longest wait, 4.7 s, is in a run with a crash and with links that go again; we did not trace it. A second run, with times of making, gave 130 ms, 961 ms and at most 1.2 s.

The first run of the rig's test took three round trips in one case. A test for a narrow path had been left pending through 30 hours away, and kept a long urgent report out of the opening packet. A link's return now ends such a test.

With `send`, five real servers and a relay for each of the first three radios, an SOS behind 5,760 reports was saved 0.28, 0.51 and 0.64 s after the program started. Each is one run.
