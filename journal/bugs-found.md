# Bugs that the fault tests found

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Simulation, seed 40 | A shard had no leader for 7 s after all five replicas were back | When a quorum is all five, any second candidate spoils the term. Pre-votes were granted to everyone, and each spoilt term lengthened the timeout | A pre-vote, asked for or granted, holds off weaker claims for 300 ms |
| Simulation, seed 472 | A key was accepted 11.5 s after its period's end | After a blackout with wall clocks stepped back, the next period's key, collected ahead, was still good | The step at which periods begin changes with each era ([who-decides-the-epoch](who-decides-the-epoch.md)) |
| Storage's test that flips every byte of the log | The server would not start | A flipped compression flag | See [log-and-damage](log-and-damage.md) |
| Storage's tests | One log's entries were handed to the reader of another | `raft-engine`'s cache is per thread, not per engine | See [log-and-damage](log-and-damage.md) |
| Fuzzing the log's files | A server aborted at every start, out of memory | A flipped bit in a header field that no checksum covers, in a file that a crash had left open | See [fuzzing](fuzzing.md) |
| Reading the design as an attacker | One address could starve handshakes; a vehicle could draw more bytes than it sent; a removed server was believed by a wiped one and by operators | See [attacking-the-design](attacking-the-design.md) | A share of the queue for each source; a stricter test for copies; `revoked.txt` |
| Simulation, 5 of 1,500 seeds | A feed reader was not told that reports had expired before it read them | A leader that had applied nothing gave back a cursor at time 0, which means "the oldest kept" | Every page moves the cursor off 0 |
