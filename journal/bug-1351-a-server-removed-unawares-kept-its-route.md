# Bug 1351: a server that never heard of its removal kept its route

Status: fixed. Found by a tester of the operator's tools.

The fix of [bug 1125](bug-1125-a-removed-server-announced-again.md) needed the server to know that it was removed. One that was down, or removed with `--now`, is never told. Its peers refused the announcer, which took that for silence and announced the last resort for good.

A peer that answers 403 now counts as fitter, unless the machine's own server answers 403 too. So a mistake that ends every server's credentials withdraws no running server's route.

`hosts/removed_server_announces_again.py unawares` shows it.
