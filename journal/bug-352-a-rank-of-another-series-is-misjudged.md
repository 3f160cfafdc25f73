# Bug 352: a rank of another series is misjudged

Status: open. Found by a tester of the fix of [bug 350](bug-350-an-old-rank-outranked-every-backup.md).

The disks are snapshotted, the group is started, and its archive is paused within about 2 s, before the first backups. A vehicle is revoked, and `rekey --fresh` is run in the pause.
Back on the snapshots, the group serves at once. It acknowledges the revoked vehicle, and a query lacks acknowledged reports with no error.

The rekey puts the ranks in a new series, and a leader that is not paused counts a rank only in its latest backup's series. Snapshots that were taken in a pause have the opposite fault: a lost history's rank can still hide later backups, as it did in one run of four.

Two rules have been tried. [Bug 346's](bug-346-snapshots-from-just-before-a-pause-served-at-once.md) counted every rank, and caused bug 350. The present one leaves this case, which was also broken before either.
The likely cure is to judge the backup and the rank each on its own. That has not been tried.

`histories/rekey_in_a_pause_hides_its_rank.py`, in `testing/reproductions`, was broken in three runs of three. It must win a race, so it could pass by chance, and no list of cases has it. Run it by hand, with that folder's `lib` as `PYTHONPATH`.
