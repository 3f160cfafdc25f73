# Bug 700: `status` counted on a voter that was still fenced

Storm seed 300603, at `93c92401`, found `status` saying that any two disks could be lost while one of a shard's five replicas did not count itself in a quorum.

A site's link had been narrowed, so a leader had marked its server [away](absent-voters.md). The leader then committed its return, and called it recovered at its next answer. But it was behind, and had applied only the first mark.
If those who knew of the commit had lost their disks in that moment, nothing would have been lost, but the shard could have stopped.

A leader now calls a follower recovered only once that follower has applied its latest mark. Who votes is unchanged.
The test is `absences::status_does_not_count_on_it_until_it_knows_of_its_return`. The seed passes too, but the fix changes its course.

We first guessed that the leader ignored the fence altogether. It did not, so a fix for that left the seed failing, and its test passed without it.
