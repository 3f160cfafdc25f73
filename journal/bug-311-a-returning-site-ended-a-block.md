# Bug 311: a site that was added again ended a block that was made while it was lost

Status: fixed. Found by a tester of the operator's tools.

A restore had lost a site, and one of its vehicles was then stolen. `revoke --unregistered` blocked its name. When the site was added again, the vehicle's reports were saved. Beside the root key, `revoke` only failed.

`add` repeats the keys that the lost site's vehicles had been given, and a new key ends a revocation. These keys were older than the block.

`add` now revokes each such vehicle whose name is blocked, after it has repeated the keys and before the shard serves anyone. `revoke` of a lost site's vehicle advises `--unregistered`, which works from any folder.

A name stays on the list when its block has ended. So a vehicle of that site which was once blocked, and then given a new key, is revoked too. `add` names it, and `enroll --replace` lets it in again.

`histories/returning_site_ends_a_block.py` is broken without the fix, with and without `admin`.
