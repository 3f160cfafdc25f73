# Bug 1572: `enroll` missed a block that the directory did not list

Status: fixed from group version 3. It is the rest of [bug 223](bug-223-enroll-of-a-blocked-name-succeeded.md), known from reading and then shown on real servers.

A name was blocked, and `recover --unblock-names` took it off the directory's list. `enroll` and `register` then exited 0, and the shards refused every report. By reading, the same held for a name beyond the first 4,096, and for a session that was blocked by its id.

**Cause.** Both commands looked only at that list, which is meant for sites that are added later. It is the shards that refuse a vehicle.

**Fix.** They also ask the vehicles' own shards, 4,096 at a time, with `POST /v1/vehicles?check_blocks=true`. To have the dry run of a registration refuse instead would have kept 0.2.0's command from repeating an interrupted block.

With the group out of reach, `enroll` can know neither of a block nor of a shard that was given up. It says to run `register`, which fails and names the vehicle.

**Cost.** One more call for each 4,096 vehicles, and a new message between servers.

**Test.** `commands/enroll_misses_an_unlisted_block.py`.
