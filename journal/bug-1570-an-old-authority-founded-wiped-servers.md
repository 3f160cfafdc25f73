# Bug 1570: an old copy of the authority founded wiped servers again

Status: fixed wherever any trace of the group is left on a machine. Otherwise it is a limit, and `bootstrap` [says that the group begins empty](flagging-what-nothing-can-know.md). Known from reading, and then shown on real servers.

Every data directory is wiped, and `bootstrap` is run from a backup of `authority/` that was made before the first one. It exited 0. The empty group had the lost one's id, served revoked vehicles, and answered queries with nothing.

**Cause.** The only record of the bootstrap outside the data directories was in `authority/`.

**Fix.** Once its group has begun, each server writes an empty file in its runtime directory, and another in its own folder if it may. A server that starts with either refuses to be an initial voter, and one refusal stops the command.

That left out the usual deployment, since the systemd unit makes the server's folder read-only, and a reboot empties the runtime directory. To let the service write beside its keys would weaken the unit for everyone.
So the unit now has a cache directory, and the server writes a third file there. A container needs `CACHE_DIRECTORY` and a volume for that.

**What no fix can reach.** If every machine is new, then every byte that the servers and the command can read is as it was before the first bootstrap, which had to succeed.
[Bug 663](guarding-the-archive.md) still keeps such a group from the old store.

**Tests.** `an_old_copy_of_the_authority_does_not_found_wiped_servers_again`, and the first half of `archive/second_bootstrap_takes_the_archive.py`. Three older tests of empty servers now delete these files first, so that they reach the guards behind them.
`commands/old_authority_founds_rebooted_servers.py` failed without the third file, and its case `new` checks that note.
