# Peers beside the loop

**Problem.** One thread judges, indexes and proposes all of a leader's reports, and a review found a quarter of its time in TLS and TCP. That thread limits what one server can take.

## The design

The mesh has an epoll of its own, and a lock. A loop that runs for under half of the time works it as before, so a calm report meets no further thread.
Above that, a thread sends each turn's frames, and reads the links every millisecond. It stops below 30%. Time spent waiting for a core does not count, since another thread would wait too.

Failure detection takes silence for death, so no turn may lack its input. If the thread has not read every link within 4 ms, the loop takes the lock and reads for itself.
The thread works only for 100 ms after the last turn, or its receipts would hide a loop that hangs. Frames that it has read from a peer are dropped if that peer is then removed or revoked.

| Option, by argument | Why not |
|---|---|
| A thread that always owns the links | Two more wake-ups at every hop of a calm report. A starved thread would make every peer look silent |
| Lend the mesh for each turn's sending | A full loop begins its next turn by reading, so it would only wait |
| A loop for each core | [It divides the nonces, the shedder and the log](more-than-one-thread.md) |

Acks also have a second sender now. Without offload one costs more than the loop spends on its report, so a single sender would fill first.
