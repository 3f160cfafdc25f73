# Bug 1366: a gateway's part was saved twice if its vehicle had a tracker between two tries

Status: fixed. Found by reading what the fix of bug 624 had left.

**How it showed.** A part was saved, and its answer was lost. The vehicle got a tracker, and was given back. The repeat got `conflict`, so the gateway saved the reports again.

**Cause.** A session has only its last position. Bytes cannot tell the gateway's own last reports from a tracker's equal ones, and once the tracker has saved more, there is nothing to compare.

**Fix.** When a key is replaced, the leader notes a *stop*: the gateway's position and writer. It adds the number at which that gateway takes the vehicle up again. A part that ends at the stop is `saved`, and one that begins among the others' reports is a `conflict`. Earlier writers now stay fenced too. A gateway's generations are marked in their count of handshakes, so only 1 replaced tracker in 256 leaves a stop.

| Rejected | Why |
|---|---|
| A bit in the session, for who wrote last | It is no help once the tracker has saved anything |
| A position in each session | A session fills its cache line, and few need one |
| A list in the ledger | A split sends that whole. The mailboxes go in pages with their sessions, so the stops are kept beside those |
| Asking the directory which keys are gateways' | A new leader's may be out of date |

A stop never vouches for reports that may have been given up, and a restore takes none from beyond a gap. The gateway is then told `conflict`, which risks a repeat and not a loss.

**Cost.** It needs group version 3. A stop takes at most 80 bytes of each checkpoint, and a shard keeps its last 32,768.

**Tests.** `gateways::each_report_is_saved_once_however_often_its_vehicle_is_taken_away_and_given_back` and `gateways::a_gateways_last_part_and_writer_are_known_after_a_split_and_a_restore` in the simulation, and `gateways/part_is_repeated_after_a_spell_with_a_tracker.py`.
