# Bug 349: `add --resume` did not wait for check-ins

Status: fixed. Found by CI.

Now and then, just after a server had been started, `add --resume` said that a new shard needs five running servers with free disk space. Six were running.

By reading, the control group's leader places a shard only on servers that have checked in with it, and the command asked just once. It now asks for up to 15 s, as it already did under `up`. A true refusal takes that much longer.

`histories/erasure_is_forgotten_when_its_site_is_added_again.py unset` failed in this way once, under heavy load. No test makes it happen every time.
