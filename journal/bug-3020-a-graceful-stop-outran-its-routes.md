# Bug 3020: a graceful stop outran its routes

Status: fixed. Found by a drill in which routes take 10 s, where a graceful restart's worst second had a p99 of 10,691 ms.

**Cause.** A stopping server answered for a fixed 1.5 s. The floor is the calm wait plus one transfer of each lead, since nothing need be lost.

**Fix.** It serves until it has no vehicles to answer, up to `tuning.stop_within_s`. It also declines to lead, since it now stays for longer than the 4 s after which a lead is handed back.

| Option | Outcome |
|---|---|
| A longer fixed wait | Every stop of an idle server would take it |
| Until datagrams stop | Junk would hold every stop to its limit. So would vehicles that it can no longer serve |
| Until it has answered nobody for 1.5 s | Tried. With 1 s routes a stop took about 2.6 s, so the mark that it is away came that much later. A power cut 5 s after the signal then stopped a shard, in `maintenance::acks_resume_after_a_power_cut_...` |
| Until a lull of a third of its wait, at most 1.5 s, and not before 1.5 s (chosen) | With 10 s routes, in simulation, it stopped after 11.75 s and the worst second was 153 ms |

The first lull that counts is 0.5 s. At ten reports a second one in 150 gaps is that long, so a server with less traffic may go early, and cost its few vehicles what it did before.

The limit is 30 s, BGP's usual least time between updates to another network. A server with neither anycast addresses nor a router keeps the old 3 s, since its vehicles stay for as long as it answers.
The setting is not written to `server.toml`, which 0.3.0 would then refuse. The drill still kills a server 10 s after SIGTERM, unless `stop_grace_s` says otherwise.

**Tests.** `testing/simulation/tests/stops.rs`.
