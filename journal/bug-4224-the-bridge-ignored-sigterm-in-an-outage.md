# Bug 4224: the bridge did not stop at SIGTERM while its shard was down

Status: fixed. Found by a tester of clients and connectors.

With a message in hand and no quorum, the bridge still ran 100 s after SIGTERM. Its loops of retries never looked at the signal.
The fix is that of [bug 4032](bug-4032-one-van-put-the-bridge-to-sleep.md): it tries for 5 s more, and exits within 20 s whatever it waits for.

**Test.** `gateways/van_over_its_quota_holds_up_the_bridge.py`, which stops it while the group is paused.
