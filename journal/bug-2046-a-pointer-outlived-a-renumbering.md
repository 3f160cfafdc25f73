# Bug 2046: a restart brought back a pointer from before a renumbering

Status: fixed. Found by a tester of clients. It was also found by reading, and one commit calls it bug 1920.

A restore lost an urgent report. `send` was renumbered, and then restarted amid its backlog. `--newest` gave the backlog's oldest line, which had taken the urgent one's number.

A renumbering forgot the urgent report only in RAM. It now also stores a note that no overtaken report is left.

The test is `a_reboot_brings_back_no_pointer_from_before_a_renumbering`.
