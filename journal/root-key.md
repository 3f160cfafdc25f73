# What the root key is, and what is derived from it

The authority needs four secrets: a key for X.509, a key for vehicle certificates and handshake keys, the servers'
group secret, and a seed for each series' handshake key. These choices were reasoned about, not measured.

[Protocol 3](protocol-3.md#ten-years) later made series' secrets random, and gave the root a successor.

**One file.** The other three are derived from the X.509 key with BLAKE3, each under its own label. Separate random
files would all sit in the same offline folder, so they would add ways to lose part of a backup and no protection.
Using the one Ed25519 key for both kinds of signature would have worked, given labels, but derivation costs nothing.
It also makes `rekey --fresh` repeatable: the same series always gets the same handshake key, so an interrupted command
cannot leave two. A stolen server learns nothing of the root key, and so nothing of later series. Period seeds are not
derived: they are random, so that erasing one ends its keys.

The exception is the first day's seeds, which stay in each copy of `founding.json`. Until a group is a day old, or has
had a fresh rekey, its traffic is only as secret as those files and the group secret together.

**Certificates never expire** (1970 to 9999). With real dates, a stepped wall clock would cut a server off from its
peers, which is a fault that the group must ride out. A server is distrusted by removing it from the directory. An
admin or a reader is distrusted by name, in `revoked.txt`, which came [later](attacking-the-design.md#two-parties-could-not-hear-of-a-removal).

**Two ways to enrol.** `enroll` makes a random key and writes the name to a ledger, because 48 bits of a name's hash can
collide (about 0.7% for some pair among 2 million names if they shared one shard, and that divided by the number of
shards when spread evenly), and two vehicles in one session would fence each other for ever. Simulated vehicles get
keys derived from the root and their session, with no ledger and no lock, so every thread and machine of a drill can
make the same credentials without storing any.
