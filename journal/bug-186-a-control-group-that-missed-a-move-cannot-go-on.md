# Bug 186: a control group whose survivors missed a move cannot go on

Status: open.

Found by following [bug 184](bug-184-unsafe-recover-hung.md) to the control group.

Two of its voters are down while a move settles, and the other three are then lost for good. Neither survivor may lead, and the control group cannot be given up as a shard can.

`unsafe-recover` used to abandon the three and then wait for ever. It now refuses before it has changed anything, and says to bring a server back or to restore. A group with no archive and no copies of its disks has no way on.

A fix must let the root key waive the settled move for one log. It was not attempted, since it changes who votes in three ways that the model must check first:

- The survivors' membership names former voters, which are alive and have deleted their replicas. So the log does not count as short, and those servers count as blank.
- That membership may be the very one to which repair would move, so no change of membership would end the waiver.
- Directories are ordered by the generation at which the control group last settled, so the revived log must skip past the lost one's.

`known_issue_186_a_control_group_whose_last_replicas_missed_a_move_goes_on` shows it.
