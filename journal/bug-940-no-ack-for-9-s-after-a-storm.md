# Bug 940: no ack came for 9 s after a storm had calmed

Status: fixed, as far as the wait was needless. Found by storm 605559, at b816d14c.

The storm calmed at 103.85 s, and the first ack came at 112.9 s. One vehicle then finished 15.75 s after the calm, where 15 s are allowed.

**The other four were right to wait.** All five had lost power at 72 s, and server 3 came back with an unreadable checkpoint. A trace at that commit shows none of the others' replicas of the control group recovered
until it was back. A reboot cannot be told from an old disk, so [a quorum is then all five](absent-voters.md#what-still-waits). It was not a shard's flushes, as we had guessed it might be.

Server 3 may give the file up only once three peers have said that they can do without it.

| From | Server 3 was |
|---|---|
| 100.9 s | Asking its peers in turn, over a link of 10 kB/s that was full. Three dials timed out, after 2 s each. The last began after the calm, but by our reading a simulated link keeps its queue when it widens |
| 107.1 s | Sleeping for 3 s, as between any two tries |
| 110.3 s | Starting without the file, and then in the elections |

That sleep was needless, since twice as long had passed since it began to ask. A server whose asking has taken a whole interval now asks again at once. The rule for giving up a file is as it was.

`a_server_that_could_not_ask_for_leave_to_give_up_a_file_soon_asks_again`, in `simulation/tests/damage.rs`, shows it.
