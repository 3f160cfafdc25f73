# Bug 4261: the bridge never published a command that fast clocks had held back

Status: fixed. Found by a tester of the fixes for clocks. No release had it.

**How it showed.** A tracker answered its first command during seconds of fast clocks. Its second stayed `queued` once they were right, and its topic stayed empty.

**Cause.** A date now only withholds a command, and no longer ends it. When the clocks come back nothing changes in the mailbox, so the feed does not send the gateway to it again.

**Fix.** A gateway's feed now shows a command that only the date holds back. While the feed's last word is a waiting command that has not expired by its own clock, and the topic is empty, the bridge asks every 10 s. The guide gives other gateways that rule.
To have the leader announce such a command again would spare them it, but needs a new kind of entry, and a list that outlasts a failover.

**Test.** `gateways/command_outlasts_fast_clocks_and_is_published.py`.
