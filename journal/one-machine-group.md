# Running a group on one machine

`up` is the first thing that anyone runs, and every test on real processes goes through it. The options that lost
here were reasoned about, not built.

**Addresses.** A server's addresses are in the directory for good, so they must still be free when the group is
resumed, and when a test restarts it while thirty others are starting theirs.

- Ports from the kernel (bind to 0) come from the range that it also gives to outgoing connections, so one can be
  taken while the group is down.
- A random block of low ports on 127.0.0.1 narrows that race, but another group can still pick a stopped one's block.
- Chosen: each group draws a loopback address of its own from about 4 million, and counts ports up from 17000. (From 16,000, two
  of the tests' groups once drew the same.) It works
  only on Linux, as the batched UDP calls already do.

One wrong guess: that a router's datagrams reach servers from the address that it listens on. The kernel picks their
source, which on loopback is 127.0.0.1. The servers dropped them all, and the only symptom was a `send` that gave up.
The plan now allows for that, and `status` says when servers are dropping their router's datagrams.

**Leaving nothing behind.** A signal handler cannot run after SIGKILL, and a shared process group helps only when the
signal goes to the group. So each child asks the kernel to kill it when `up` dies (`PR_SET_PDEATHSIG`). Each also
inherits the directory's lock as its standard input, so the next `up` waits for the last of them to be gone rather than
finding its ports taken. The same lock tells `status` whether the recorded pids are still to be believed.

**When to say `ready`.** An open port is too early, and so is one acknowledged report, which proves one shard. `up`
waits for what `status` calls healthy: every shard led, every replica trusted, every server routed to. Killing any two
servers straight afterwards is then safe, which it is not while replicas are still doubtful. In the first run the
servers were healthy after 0.5 s, and the router's one second of convergence made it 1.7 s.

**`add` under `up`.** `up` has no control port. It follows the authority's plan file, starting servers that appear in
it and stopping those marked retired, so `add` and `remove` do the same thing on one machine as on many.
