# Bug 4223: `--newest` is old if a gateway's tracker sends its live position first

Status: open. Found by a tester of clients and connectors. Nothing is lost, and every `made_ms` is right.

A tracker came back into coverage, and published its live position and then its stored ones. `vehicles --newest` gave one that was an hour old.

The newest report is found from a count of places back, which a vehicle puts in its last report. A gateway's part has no such count, and the bridge cannot send in the order of making, as the guide asks.

No fix has been tried. Both of these change a format, and so need a group version:

| Design | What it needs |
|---|---|
| The leader works the count out | The date and place of the newest report in each session's state |
| The gateway gives it | A field in each part, and the bridge must keep each vehicle's newest date through restarts and takeovers |

`gateways/newest_is_old_if_a_live_position_comes_first.py` is expected to fail.
