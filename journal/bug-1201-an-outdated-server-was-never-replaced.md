# Bug 1201: a server that finalising had left behind was never replaced

Status: fixed. Found by restoring a test that had been made easier.

One server went back to the previous release just as the upgrade was finalised. It could read nothing, but it still checked in. So it counted as present, and its logs ran on four copies until somebody acted, even with a spare server.
The storms had been changed to reinstall such a server.

A server that has been out of service on an earlier group version for as long as it takes to replace an absent one is now replaced too. The race itself stays, since no server knows which binary its machine will start next. `status` names the server.

`a_group_heals_unaided_if_finalising_overtakes_a_rollback` shows it.
