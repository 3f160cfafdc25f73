# Bug 4086: an unsafe recovery amid a move has the operator give up the only copy

Status: open. Found by a tester who tried earlier suspicions. It is what [bug 3581](bug-3581-an-unsafe-recovery-waited-amid-a-move.md)'s fix left.

While a move is in its joint membership, a leader needs a quorum of each set of voters. If all five outgoing voters are lost then, the incoming one has every report and cannot lead. The command refuses until that server is named as lost too, and then gives the shard up. It does say to keep that disk.

**No fix has been built.** `quorum::reached` would have to pass over a set whose voters are all abandoned, as long as the other has a survivor, and `is_doomed` would then go. That changes who may lead, so it needs group version 5, and the model first. The model of quorums has removals, but no abandoned servers, and so no unsafe recovery at all.

**Test.** `known_issue_4086_…`, among the directory's tests of layouts.
