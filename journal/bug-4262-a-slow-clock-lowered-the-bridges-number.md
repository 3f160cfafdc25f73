# Bug 4262: after seconds of a slow clock, the only bridge exited

Status: fixed. A tester of the fix for [bug 4045](bug-4045-fast-clocks-locked-a-gateway-out.md) found it. No release had it.

A bridge whose clock went back lowered its number for good, as if the clock had been fast at its start. If it was only slow for a moment, an earlier bridge's number then passed for a takeover.

The bridge now keeps the second of its start, and goes back to that once the clock has. The test is `gateways/bridge_exits_after_its_clock_was_slow.py`.
