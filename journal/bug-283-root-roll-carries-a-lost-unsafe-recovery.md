# Bug 283: `root roll` carries a lost history's unsafe recovery into the restored group

Status: fixed. Found by a tester of the fixes of bugs 268 and 273.

After `restore --in-place`, a server that only the lost history added is running, against the guide's first step, and the authority's folder still lists it. That history had an unsafe recovery.
`root roll` then removes the three sound servers that it named, and does not end. No report is acknowledged, and none can be read.

`Survey::take` keeps every answer, whatever its history, and the command signs what they say again with the new root. Only servers have the rule of bug 268.
By reading, `recover`'s roll call merges in the same way.

Commands now have the servers' rule (`cli/src/histories.rs`). `Survey::take` drops an answer whose history another verified answer has ended, and asks that server nothing more. Between [rivals](bug-281-a-lost-historys-later-root-stops-the-restored-group.md) it keeps the history that most servers on record are in. A rehearsal ends nothing ([bug 284](bug-284-a-rehearsals-restoration-stopped-the-running-group.md)), so it silences nobody. `Group::latest_directory` chooses in the same way, though without the root it checks no signature, as before.

News of a restore counts only if it comes from a server that the earlier history knows. Otherwise the two are rivals. Without that, a lost server that ran through the next restore would have been taken for the group.

`recover` would give such a server its secret, and believe its logs. So it names the server and refuses, until that has been emptied, or stopped and named as stolen.

`roll_carries_a_lost_unsafe_recovery.py roll` failed without the fix. With `recover` it follows the refusal's advice. `lost_server_runs_through_the_next_restore.py` holds the rule about news.
