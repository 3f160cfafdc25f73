# The group issues writers' numbers

**Problem (bug 3001).** Two processes of a gateway that started in one second chose one `writer`. Each asked for a van's position, and sent an equal report. Both were told `saved`, and one report was stored. The claim of [bug 841](bug-841-two-bridges-shared-a-writer.md) prevented it, but was optional, and needed a clock.

The second process's part is the same bytes as a repeat of the first's. So nothing in that call can tell them apart. What differs is earlier: the position was given out twice.

| Option | Why not, or why |
|---|---|
| Refuse every write that has no claim | It stops every gateway that follows 0.3.0's guide, though one process that asks once is safe |
| Fence the second question under one number | A lost answer to a question would stop such a gateway. And `conflict` gives out a position too |
| Answer the second part `conflict` | A true repeat would then be saved twice, in silence |
| Answer it `fenced` | The guide says to take a later number and repeat the part, which is then called `saved` |
| One counter in the control group | A gateway could not start while that group is down, and a restore would give numbers out again |
| **The session's shard issues the number** | It is the later of the date and the last number plus one, so it needs no new state, and no clock at the gateway |
| **For chosen numbers, note each position that is given out twice** | Only a repeat from such a position gets the new status `doubtful`. New reports are saved as before |

The first version kept that note in the spare bits of the session's generation, with five states. A takeover reopens the session, which lost the exact position, so a gateway that restarted within 255 reports of any `conflict` would have been doubted. The note is now a range in the gateway's stop, which outlasts writers, keys, splits and restores.

An issued number needs no note. A repeat is `saved` only if it begins after that number's claim, which the session's `opened_at` gives.

**The price.** A lone process that chooses its number, asks twice at one position, and then loses the answer to its next part is told `doubtful`. The group sees just what it would of two processes. A shard that has more than 32,768 stops forgets the oldest note with its stop.

**What is left.** Two processes that never ask, and each assume a position, have declared their parts to be one. A late copy of a dead process's claim can fence its successor, which costs a second claim and no report.

The same status ends what was left of bugs 1766 and 2248. A leader that cannot vouch for a part whose bytes it has now says `doubtful`, where it said `conflict` or refused the vehicle.

**Tests.** `gateways::two_processes_of_a_gateway_are_never_both_told_that_one_report_is_theirs`, and the simulation's `gateways`.
