# Bug 4268: a running `send` stopped at once when its disk filled

Status: fixed. Found by a tester of the fixes. No release had it.

[The fix of bug 4029](bug-4029-a-killed-keyed-send-passed-over-other-lines.md) made a new `run.json` before each line. On a full disk that ended the input, though the outbox had room.
After a run's first 32 lines only its count and hash change, so those now go over their last values in `run.read`. That needs no room, and one sync in place of three.

**Test.** `saved/send_goes_on_when_its_disk_fills.py`.
