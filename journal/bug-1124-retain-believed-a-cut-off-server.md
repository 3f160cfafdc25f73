# Bug 1124: `retain` said "for ever" while reports were expiring

Status: fixed. Found by a tester of upgrades.

`retain` and `redundancy` showed the setting of the first server that answered, which had been cut off when it was changed.

They now take the latest of all servers' directories, as `quota` and `autosplit` did. All four also fail unless most of the control group's servers answer, or its leader confirms the directory.
The cost is that they show nothing while most of those are down.

The case is `commands/retain_believes_a_cut_off_server.py`.
