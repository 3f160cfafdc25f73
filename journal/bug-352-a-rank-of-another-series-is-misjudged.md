# Bug 352: a rank of another series was misjudged

Status: fixed, by [footprints](footprints.md). Found by a tester of the fix of [bug 350](bug-350-an-old-rank-outranked-every-backup.md).

The disks were snapshotted, the group was started, and its archive was paused within about 2 s, before the first backups. A vehicle was revoked, and `rekey --fresh` was run in the pause.
Back on the snapshots, the group served at once. It acknowledged the revoked vehicle, and a query lacked acknowledged reports with no error.

The rekey put the ranks in a new series, and a leader that was not paused counted a rank only in its latest backup's series. Snapshots that were taken in a pause had the opposite fault: a lost history's rank could still hide later backups, as it did in one run of four.
[Bug 346's rule](bug-346-snapshots-from-just-before-a-pause-served-at-once.md), which counted every rank, had caused bug 350.

No rank is written any longer. Those that 0.1.0 left are judged apart from the backup, so neither can hide the other.

Pinned by `snapshots_are_noticed_after_a_fresh_rekey_in_a_pause`, and on real processes by `histories/rekey_in_a_pause_hides_its_rank.py`. That wins no race: it keeps the store away until the pause has begun.
