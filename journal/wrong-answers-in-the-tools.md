# Five wrong answers from the tools

All were seen on real processes at `e0146a7`. None lost data, but each told someone something false or dangerous.

| What happened | Cause | Why our checks missed it | Fix, and the test that failed before it |
|---|---|---|---|
| `status` said "5 of 5 shards acknowledging", and the stalled-log alert could not fire, while a shard acknowledged nothing until a rebuild ended | A log counted as working if a quorum answered its leader's heartbeats. A replica answers those while it copies a snapshot, and while its disk hangs | Every test of `status` stopped a shard by stopping servers, which stops heartbeats and commits together. The simulation asked `status` only whether the group had healed | The leader watches its commit index (`replica/stall.rs`). `a_shard_whose_voters_answer_but_cannot_commit_...` |
| `send` and the blocking client dropped the warning that a session was renumbered, which is the only sign of a cloned vehicle | It was a field of an event, and `flush` and `run_for` discard events | The tests of renumbering drove the state machine, not the client around it | It is returned as an error, and the next call carries on. `send_warns_a_vehicle_whose_credentials_...` |
| `query` wrote a vehicle's bytes raw to a terminal. Its JSON left DEL, the C1 controls and the characters that reverse text | "Byte for byte" was meant for pipes. `vehicle` did escape, with code of its own | No test had a terminal, and the threat model did not count an operator's terminal as something that a vehicle can reach | One module escapes for both. `feed` prints only base64, and the page sets `textContent`. `a_terminal_is_never_sent_...` |
| `enroll` certified an all-zero public key | Any 32 bytes were taken for a key. The handshake would have failed later, with the name used up | The tests made every key from a private one | One trial agreement, which fails for every point of low order in any encoding. `a_public_key_that_anyone_could_use_...` |
| A bad API parameter, body or method got plain text where `openapi.yaml` promises JSON | `axum`'s extractors answer for themselves | The tests called through our own client, which cannot spell a bad parameter | One layer around all routes. `every_mistake_in_a_call_is_answered_in_json` |

## Choices

**Stalled means no commit for 2 s while one is needed.** Judging by the age of the oldest uncommitted entry would call a shard stalled that is only
slow. Proposing an empty entry as a probe would make idle servers sync their disks. So an idle shard is judged by whether a quorum of its *live* voters
holds its whole log, which is what the next entry would need. An idle shard whose disks have hung looks well until its first report, or for 2 s more.

**The warning is an error.** A return value of `flush` would be lost whenever the same call later timed out, and a getter or a callback can go
unused. An error has to be handled, and a program that only passes it up still loses nothing, since its outbox is on disk.
