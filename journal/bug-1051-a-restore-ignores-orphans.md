# Bug 1051: a restore ignores uploads that a compaction overtook

Status: open. Found by the judge of restores from random sources, `testing/reproductions/sources/random_sources.py`.

A listed object was garbled, and no disk had its reports. The store still had an earlier upload with five of them, which no manifest listed. The restore named the garbled object, and did not use that upload.
It showed in one of 90 restores. No answer is wrong, and the command says to keep the old folder.

No source says which positions such an upload covers, or which fork it is of. A fix would believe it only by its voucher, as a running shard's salvage does. None has been tried.

**Test.** `random_sources.py 2 15 orphans`, which depends on timing.
