# Bug 1462: a purge waited on a neighbour's folder

Status: fixed. Found by a tester of bug 1343's fix.

No purge ended if the servers' key could list the store, but not another group's folder in it. The search for rehearsals now passes over a folder that is denied.

The case is `archive/purge_waits_on_a_neighbours_folder.py`.
