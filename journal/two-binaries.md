# Crates that point down, and two binaries

## The problem

`cargo tree` showed that the API client linked raft-rs and Parquet, for the sake of a few structs that `server` and `storage` defined, and that
the offline authority linked the daemon and the router, to write their files. The one binary held the lab too, so every server carried an attack
generator, an S3 server and a library to preload.

## What we chose

- **`types` and `config`** hold what both sides need. The other way was to give the API its own copy of each struct, with conversions. That would
  let the two change apart, but it would state several hundred lines twice. We did not build it.
- **A second binary, `wrenfield-lab`**, and not a Cargo feature. With a feature, the binary that is tested is not the one that is deployed. Now a
  drill runs the very file that ships, and one driver can try two builds.
- **`.ci/layers`** asks `cargo tree`, so that it sees indirect dependencies and can speak of whole folders. We made the client depend on `server`,
  and the binary on `drill`, and it named both.

## What it costs

- Cargo gives a test only its own package's binaries. The drill's tests share a rig with the other tests of real processes, so they stay in the
  `wrenfield` package and look for the lab beside it. `cargo test -p wrenfield` therefore does not rebuild the lab, and may run an old one.
  `cargo test --test processes` builds both, since the lab has a test of that name too.
- `cargo run` at the top of the workspace unifies features over every member. We compared its unit graph with that of `-p wrenfield`: the
  crates are the same, and only the features of `ahash` and `hashbrown` differ.

## What went wrong

Nothing that builds the workspace builds `firmware/` or `testing/fuzz/`, and both broke on the way. rustfmt's defaults parted a safety comment
from its block, and the crate `segments` took the name of a fuzzer's module. A rename by script also changed the audit's `options.cut_bytes` and
not its `--cut-bytes`, which no compiler sees.

rustfmt's defaults make the same code much longer, so `scripts/count-lines` formats each file before it counts.
