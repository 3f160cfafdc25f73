# Bug 325: blocking a name of sixteen hexadecimal digits made a false vehicle

Status: fixed. Found by a tester of the fix of [bug 310](bug-310-a-session-id-was-blocked-as-a-name.md), which caused it.

That fix revokes such a word as a session too. Commands that were later given the name took that session for the vehicle, so `query` gave nothing, and `revoke` left the real one reporting.

A vehicle with that name now comes before a session that has nothing but a revocation. A repeat of `revoke --unregistered` also goes on to block the name, in case the first try stopped short.

`commands/blocked_hex_name_makes_a_false_vehicle.py` is broken with the fix of bug 310 alone, with and without `admin`.
