# Bug 1123: a restore gave a provisioner's server no addresses

Status: fixed. Found by a tester of upgrades.

A provisioner added a server, and `init --update` later copied it into the authority's plan. `restore` without `--plan` exited 0, but that server's `server.toml` listened on `0.0.0.0:0`, so `bootstrap` waited for it.

**Cause.** The group says only where others reach a server. Where it listens, and its data directory, are in its own settings.

**Fix.** `restore` refuses any plan with such a server before it writes anything, and says what to fill in. It does not guess from the advertised addresses, which may be a thief's word or behind a translation.

**Test.** `sources/provisioners_server_gets_no_addresses.py`, which also follows the advice.
