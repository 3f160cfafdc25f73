# Copying a replica, and mending one

A copy must finish while its source goes on cutting and merging, survive either end's restart, and mend one lost segment from a peer
that has merged differently.

The design had the source pin a list of segments for the whole copy. That holds a descriptor for each, keeps merged-away files on the
disk for hours, and loses its place when the source restarts. We reasoned our way to something smaller and did not build the first:
each connection asks for **the segment that holds cut N**, and pins that one file by having it open. Every answer covers a cut that was
missing, so fetching and repairing are the same loop, and the source keeps no state. The price is a TLS handshake a segment, and
that cuts already here are copied again when the peer has merged them with a missing one.

- Both ends check every byte, so a source learns of its own damage and never sends it.
- Replicas write identical bytes, so a partial file is named by its fingerprint and can be finished from another peer.
- A segment beyond our checkpoint is kept: only committed cuts are ever written, and the cut finds it there when its turn comes.
- The checkpoint is saved last, and a fetch goes round again until the source's has stopped moving.

Tried on six real servers with cuts of 8 kB. While they were stopped, one's disk was wiped, one had bits flipped in its log, its
directory file and two checkpoints, and one lost a segment of each shard and had a bit flipped in another. After the restart the
missing segments were back within a second. At the end the last of those servers held the same 28,063 reports as an untouched
one, and the other two held every session of their shards. A large rebuild under load is measured in
[With age](the-first-version-measured.md#with-age).
