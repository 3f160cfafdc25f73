# Operators' tools

All of this had to stay off the report path. The options here were reasoned about, not measured.

**The last refusal.** Writing refusals to the log would let a replayed packet cost a quorum write, which judging at the leader exists to
prevent. Keeping one in each session's row would add 16 bytes to every session on every replica. So the leader has a table of 4,096 slots,
indexed by session id, where a collision overwrites. A saved report costs it one branch. Refusals made by a receiver are missing from it:
a packet under an erased key cannot be opened, so nobody knows whose it is.

**Metrics** are made at each scrape from the counters that `status` already reads, not kept in a registry that the loop would update. A server
describes only its own replicas, since 480 servers each asking every shard at each scrape is the all-to-all traffic that the design avoids.
Alerts put the group's picture together. There is no histogram of waits: only a vehicle knows when its report fell due.

**"A rekey is pending"** is nobody's state: `rekey` is a command repeated to each shard. Comparing epochs fails, because shards' steps differ
after a blackout. Comparing the *time* of each shard's last rekey fails too, because one that got it late makes all the others look behind.
So each replica gives the id of the last one that it applied, and the alert fires when shards disagree.

Prometheus takes one TLS server name for a whole job, so every server's certificate gained a second name, `server.wrenfield`. Prometheus 2.42
then scraped a six-server group with `deploy/prometheus.yml`, and when one server was killed it showed the six logs that had lost a copy.

**`health`** asks with the server's own certificate, which may make that one call to that one server. The alternative put a reader's key,
and so every report, on each machine. ExaBGP's checker and BIRD 2.0 were each run against a server that was then killed: the MED went from
100 to 1000, and the last-resort route took over. Neither had a BGP neighbour.

**The status page** is served by the command line, not by the servers. A browser cannot easily show a client certificate, and an open port on
480 machines would be a new surface. Loopback alone does not keep out other users of the machine, or other sites in the browser (by a forged
POST, or by rebinding a name). A random path keeps out all three, and needs no cookies and no checks of headers.

The systemd unit has passed `systemd-analyze verify`, and its command has run as its user on its paths. It has not been run by systemd itself.
