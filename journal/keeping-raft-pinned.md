# Keeping `raft` pinned, and two other leftovers

## The problem

We drive `raft` 0.7.0 [below its supported interface](election-timing.md#raft-not-rawnode), so even a patch release could break us. It also brings two crates with advisories:
`fxhash` is unmaintained (RUSTSEC-2025-0057), and `protobuf` 2.28 can be crashed by crafted input (RUSTSEC-2024-0437).

## The options

These were reasoned about, and none but the last was built.

| Option | What it gains | What it costs |
|---|---|---|
| A later release | Nothing, since our registry has none | |
| Vendor it | We could drop `fxhash` | 10,664 lines to keep. `protobuf` stays, since `raft-engine` needs it too, and stored entries are in its format |
| Write that part ourselves | The adapter's 535 lines would go | New code would decide votes and commits, where a mistake loses reports. `protobuf` still stays |
| **Pin the exact release** | The code that every storm has tested stays as it is | Two advisories are ignored, by name, in `deny.toml` |

`protobuf` parses only entries that this server encoded into its own log. Messages between servers have our own encoding. The notice about `fxhash` names no flaw.
`replication/src/adapter/mod.rs` lists each thing that we rely on. Vendor the crate if we ever need to change a line of it, or if an advisory concerns input that a peer controls.

CI checks advisories where RustSec's database is present or its fetch is asked for, and otherwise names the skip. **That check has run only against a mock database,** so the real one may list more.

## `position_of` keeps its fallback

A follower reads an entry's position from the first block of its frame, and otherwise decompresses it all. That looked like support for builds before 0.1.0, and the plan was to refuse such entries instead.

But the same line reads every entry that is not compressed. And 0.1.0 accepts a frame with its header in any block, so a stolen leader may already have had one committed. A follower that refused it could not catch up from the log.
A refusal would therefore need the group version's gate, which is more code than the line that it replaces.

## One token bucket

Quotas, handshakes, retries and the disk's background work now share `TokenBucket`. The query gate and the mesh's spreading do not, since neither earns at a fixed rate.
