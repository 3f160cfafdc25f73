# Bug 283: `root roll` carries a lost history's unsafe recovery into the restored group

Status: open. Found by a tester of the fixes of bugs 268 and 273. No fix has been tried yet.

After `restore --in-place`, a server that only the lost history added is running, against the guide's first step, and the authority's folder still lists it. That history had an unsafe recovery.
`root roll` then removes the three sound servers that it named, and does not end. No report is acknowledged, and none can be read.

`Survey::take` keeps every answer, whatever its history, and the command signs what they say again with the new root. Only servers have the rule of bug 268.
By reading, `recover`'s roll call merges in the same way.

The likely cure is to drop an answer whose history another verified answer has ended. It must not let a rehearsal's restoration, in a thief's hands, silence the honest servers.

`roll_carries_a_lost_unsafe_recovery.py roll` shows it.
