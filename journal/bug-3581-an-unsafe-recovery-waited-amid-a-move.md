# Bug 3581: an unsafe recovery waited for ever on a shard that was changing its voters

Status: fixed. Found by `given_up::so_it_may_amid_moves`, once [bug 3580](bug-3580-a-backup-landed-without-its-base.md)'s fix had changed its timing.

All five of a shard's outgoing voters were lost, and the one survivor had just become an incoming voter. It stood for election 167 times, since a set of voters with nobody left gives no quorum.
It called itself a candidate, so the command neither refused nor gave the shard up.

**Fix.** A survivor that has a whole set of lost voters counts as unable to lead. `unsafe-recover` then refuses, with the advice that it gives for a server that was still joining: stop it, keep its disk, and name it as lost too.
That gives up its copy. Letting it lead would keep that, but changes the rule of quorums, and so needs the model first.

| The test, on 16 other seeds | Failed |
|---|---|
| Before either fix | 4 |
| With bug 3580's alone | 3 |
| With both, on a slightly later commit | 0 |

**A later review** found that this fix could itself advise giving up a sound shard, and closed its two open cases. See [bug 3601](bug-3601-a-recovery-took-lost-learners-for-voters.md).
