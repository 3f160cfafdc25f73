# Bug 268: a lost history's unsafe recovery reached the restored group

Status: fixed. Found by review of the fix of [bug 249](bug-249-a-lost-historys-disk-stopped-the-restored-group.md).

Three servers were given up after a cold copy. The group went back to the copies, and took those three back. A fourth server, which had been added since, then started on the disk that it had. It stopped, as it should. But its peers had asked it for its directory, and the unsafe recovery in that removed the three sound servers again.

What the root has signed merged whatever history it came from. Now a directory whose restoration has opened takes nothing from one of an earlier history. And one that first hears of an open restoration drops its own unsafe recoveries, recovery and removals, so that it does not carry them in. A later root is still heard, since a thief may have signed the restoration. No format changes.

The statements themselves still name no history. So a stolen server that has kept a lost history's could pass them on in a directory of the present one. We did not try that.

`histories/lost_historys_unsafe_recovery_comes_back.py` failed without the fix.
