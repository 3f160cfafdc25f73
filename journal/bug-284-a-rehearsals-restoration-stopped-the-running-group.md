# Bug 284: a rehearsal's restoration stopped the running group

Status: fixed. Found by review of the fixes of bugs 249 and 268.

A restore in place was rehearsed, and the real group went on. One server then started on its disk of the rehearsal, as a thief with a spare machine could have it do. All four other servers stopped, and told the operator that they had missed a restore.

A rehearsal's restoration is signed by the real root, and is later than anything that the real group has. Nothing in it said that it was a rehearsal's.

It now does (`Restoration::is_rehearsal`), and a rehearsal is a [rival](bug-281-a-lost-historys-later-root-stops-the-restored-group.md) of every history before it. A server takes one only from the operator, and never from a peer or from the control log. Nor does it take a series that is for servers only, unless it is shut or in a rehearsal. An empty server may believe a rehearsal, since spare machines are emptied too, but it [comes back](bug-282-an-emptied-server-carries-a-lost-layout.md) when it hears the real group.

The cost is that `restore --in-place --rehearse` must reach each spare server itself. One that it misses stays out until the command is run again. The directory has one more field.

A restore on spare machines *without* `--rehearse` is a real one, and still stops the servers that hear of it. What else the root signs in a rehearsal, such as a revocation or an unsafe recovery, names no history, so a stolen server can still pass that on, which is [bug 322](bug-322-a-rehearsals-revocations-can-be-passed-on.md). We did not try the first.

`rehearsals_disk_stops_the_running_group.py` failed without the fix, with and without `empty`. `only_an_operator_takes_a_server_with_logs_into_a_rehearsal` has the statements that a thief could put together.
