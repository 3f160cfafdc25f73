# Connections between servers

**Problem.** Raft wants a lossy link that comes back the moment the network does. TCP gives a reliable one that, under a partition
which drops packets silently, stalls and then backs off for minutes. The options below were reasoned about; only the chosen ones
were built and measured.

**Noticing a stall.** TCP's own keepalive and `TCP_USER_TIMEOUT` see only the next hop, so they miss a paused process or a proxy that
has stopped forwarding. Pings on all 479 links would be most of an idle server's work. We took WireGuard's rule: a peer that leaves
our frames unanswered for 2 s is cut off and dialled again, and a receiver with nothing to say for 1 s sends an empty frame. Links
that carry Raft or verdicts always have a reply to send, and idle links send nothing.

**Break, then make.** Keeping the stalled link until its replacement opens would keep one direction alive in a one-way partition. But
frames sent meanwhile vanish into it, and TCP cannot really run one way. So we reset it, and queue frames for at most 1 s and 32 MiB.

**When both ends dial at once,** each may pick a different winner, and closing the loser loses frames. We keep both, at most one
from each end's dialling. The newest is used, which is how a restarted peer is reached at once, and the higher id follows the
lower's choice, so that traffic ends up on one.

**Buffers.** rustls reads 4 KiB a system call, so we read up to 256 KiB ourselves and feed it. Each frame is copied into an
allocation of its own size, because log entries live on as slices of it until the next cut.

**Strangers.** Unfinished handshakes are capped, and the oldest is dropped. Refusing the newest would let anyone lock peers out by
holding sockets open. The API's port does the same.

**Warming.** Each server dials one cold member a second. Dialling all at the start would be 115,000 handshakes at once for 480
servers; dialling only on demand would put them in the first second of a flap.

**Measured** in a drill of 3 sites x 2 servers at 1,000 reports/s, on a heavily loaded machine. One server was cut off one way for
5 s: no report due in the last second before the heal waited much over 1.4 s (p99.9), and in the second after it p99 was 194 ms. A
site cut off for 9 s gave 222 ms in the second after its heal.
