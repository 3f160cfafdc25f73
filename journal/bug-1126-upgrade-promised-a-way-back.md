# Bug 1126: `upgrade` said that servers could go back after a finalisation

Status: fixed. Found by a tester of upgrades.

`upgrade --finalise` reached only a server that was cut off, and was interrupted. That server went down. `upgrade` then said that any server could still run the previous release, and those that went back were shut out when it returned.

`upgrade` now says that only if every server answers. `--finalise` says to take no server back before it sends anything, and not only if it fails.
It does not note the finalisation in the folder any earlier, since servers that run from that folder would take it from there.

The test is `no_way_back_is_promised_while_a_server_is_silent`.
