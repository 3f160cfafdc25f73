# Bug 115: blocking a name revoked another vehicle

Status: fixed. Found by review of earlier fixes.

With bug 69 fixed, `revoke van-20624869` said that there was no such vehicle, and advised `--unregistered`. With that, it revoked `van-4275327`, whose name has the same hash, and said that
it had only blocked a name.

A block revokes the session with that hash under every prefix, and nothing asked whose those were.

The command now refuses if the group or the local ledger has another vehicle with the hash, and names that session. It costs one more call to a shard under each prefix.

`no_command_reaches_a_vehicle_by_another_name_with_the_same_hash` shows it.
