# Bug 4492: after a partial salvage, a restore writes out reports that the new group has

Status: open. Found by a tester of [bug 3600](bug-3600-a-segment-that-tails-have-in-part.md)'s fix. It loses nothing, but whoever loads the file has those reports twice.

The manifest says that such a part may lack its last reports, and not from where. So the search for what was left behind cannot tell which the group has, and writes them all. A fix would record where the tails ended, or read the part's last number for each session. Neither has been tried.

**Test.** `archive/restore_writes_salvaged_reports_to_left_behind.py`, which is expected to fail.
