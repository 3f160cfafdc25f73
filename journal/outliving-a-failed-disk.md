# A failed disk does not end the process

A server that exits on a full disk needs a supervisor to bring it back, and can tell nobody why it is away. Instead the process keeps
its ports and its lock, drops the server and its peer connections, answers probes as unhealthy and API calls with the reason, and
looks for room every 3 s. It then starts from the disk as after a crash, so there is no second recovery path to get wrong. With a
data directory on a tmpfs that we filled and then emptied, the server was healthy again 40 ms after it reopened its log.

## The restart proof outlives a failure

At first every failure discarded the [restart proofs](restarts-without-doubt.md), because what is read back after a failed write may not be what the disk holds.
So with one server away, two disks that were full for two seconds stopped the whole group until an operator came, although no write had failed, and although
killing the same two servers cost nothing. We considered keeping the proofs only where no write of the log had failed, and then found that discarding them never helps:

- A proof names only what a sync that *succeeded* made durable. Nothing is reported as synced after the first error, so no later failure makes it false.
- A failed write can destroy earlier bytes in its block. The next start then finds that the log contradicts the proof, which it could not find without one.
- After a failed sync, Linux may serve pages that never reached the disk. Doubt does not guard against that, since a doubted replica is soon vouched for with the
  same entries. What does is that the log drops its cached pages when a sync fails.

That was not the whole cure. With a runtime directory that was no tmpfs the group still stopped, because the proofs were read back from a file that was never
written. A process that has not ended now keeps them in its own memory.
