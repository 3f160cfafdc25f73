# Bug 260: a killed `feed` gave its command half a line

Status: fixed.

Found by a tester of the clients, who suspected it.

`feed --exec` was killed while its command's pipe was full. The command read 65,536 bytes, which ended within a payload, and then an ordinary end of input. One that stores lines would keep that as a report.

`feed` wrote each page in one call, of which a pipe takes as much as fits. It now writes whole lines, at most 4,096 bytes at a time, and Linux takes such a write whole or not at all. The same goes for a pipe on standard output.
The cost is a system call for each 4,096 bytes, which was not measured. A crash can still leave half a line in a file, as the guide says.

`answers/killed_feed_gives_half_a_line.py` was broken before the fix, and holds after it.
