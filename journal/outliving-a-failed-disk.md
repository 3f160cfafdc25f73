# A failed disk does not end the process

A server that exits on a full disk needs a supervisor to bring it back, and can tell nobody why it is away. Instead the process keeps
its ports and its lock, drops the server and its peer connections, answers probes as unhealthy and API calls with the reason, and
looks for room every 3 s. It then starts from the disk as after a crash, so there is no second recovery path to get wrong. With a
data directory on a tmpfs that we filled and then emptied, the server was healthy again 40 ms after it reopened its log.
