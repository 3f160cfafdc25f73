# Bug 4033: after a restore that lacked a site, the bridge exited at every start

Status: fixed. Found by a tester of connectors.

**How it showed.** The bridge had published a command for a van of a new site, and the group was restored from before that site. Each start ended with "cannot carry commands", which stopped every vehicle's reports too.

**Cause.** The bridge asks about every vehicle in its file of commands, and one session of an unknown prefix failed the whole call.

**Fix.** The server now lists that vehicle in `refused`, and serves the rest. The bridge already empties the topic of a vehicle that is refused, so it needed no change.

**Tests.** `gateways/unknown_site_fails_a_whole_call.py`, and `gateways/lost_site_stops_the_bridge_at_every_start.py`.
