# Bug 410: callers took the descriptors that storage needed

Status: fixed.

The allowances of readers, admins and unfinished handshakes add up to over 6,000, whatever the limit on open files. At 1,024, two readers made three servers fail a flush and blame their disks.

| Option | Why, or why not |
|---|---|
| Refuse to start below 16,384 | Servers that run today would not start after an upgrade |
| Scale each allowance at the start | It misses `prlimit`, and takes no account of what storage holds |
| Keep callers to the lower half of the numbers (chosen) | The kernel gives out the lowest free number, so this needs no count. Each key still has its 16 |

With a limit of 512, two greedy readers took a server to 271 open files, and 800 silent strangers took it to 108.
The reserved 16 are not scaled, so many keys together could still exhaust a very low limit. `status` tells of any limit under 16,384.

The test is `hosts/callers_use_up_descriptors.py`.
