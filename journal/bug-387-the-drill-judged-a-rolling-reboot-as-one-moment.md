# Bug 387: the drill judged a rolling reboot as one moment

Status: fixed. Found by a review. It was in the drill, and not in the servers.

Ten servers lost power one after another over 80 s, each for 7 s. The drill failed "Acknowledged means saved" for 19,789 sessions, though every report was read back.

It copies each disk as its server stops, whenever one event stops nearly all of them. The last copy listed flushes that were made after the first copies had been taken, so those seemed to have too few pieces.

Copies are now taken only if the event's last server stops before its first is back. They are then the disks of one real moment. The disks are still read at the end of every run.
The test is `disks_are_judged_together_only_if_their_servers_were_stopped_together`.
