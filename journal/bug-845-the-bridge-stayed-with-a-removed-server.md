# Bug 845: the bridge stalled in silence on a server that was removed

Status: fixed. Found by a tester of gateways.

A removed server answers every part with `try_again`. That counted as an answer, so a bridge with one `--api` address never looked for another member. It now does on each such answer, and says every 10 s that it is held up.
The test is `gateways/bridge_leaves_a_removed_server.py`.
