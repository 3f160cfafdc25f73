# Bug 257: `enroll` missed a block, or kept a file that had one

Status: fixed. Found by a tester of the fix of [bug 223](bug-223-enroll-of-a-blocked-name-succeeded.md).

An enroller's `enroll` of a blocked name exited 0 if the first server was empty and cut off, since it took that server's directory. It now looks for blocks in the latest that any server has.

`enroll --csv` with one blocked row exited 1, but had enrolled every row, although it promises all or none. A script that threw away the output of a failed command would have lost the fleet's keys.
The rows are now checked before anything is kept.

With the root key and the group out of reach, `enroll` still cannot know of a block.

`commands/blocked_name_in_a_file_or_at_an_empty_server.py` shows both.
