# Bug 290: a server that was short of descriptors exited

Status: fixed. Found by a tester of the servers, who lowered their limits on open files while they ran.

A server that cannot open a file goes out of service, and tries again every few seconds. If it then had just enough descriptors to open its storage, but not to listen for peers too, it exited.
One that was started with a very low limit said only to check its limits, or stayed out of service and blamed its disk.

A server that has once served now stays out and tries again after any such failure of the system. One whose hard limit is under 256 refuses to start, and says how to raise it.
The cost is that a small, idle server no longer starts with a limit of 60 to 255, as it did. No format changes.

`stalls/few_open_files_end_a_server.py` was broken before the fix, with no argument and with `start`.
