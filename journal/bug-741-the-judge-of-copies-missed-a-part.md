# Bug 741: the judge of copies missed a part

Status: fixed, in the simulation's judge. Found by storm 420004 at 32aced0b.

The judge said that a report was on one disk only. In fact four of its segment's five pieces were on members' disks, and the fifth was on a server that had been removed.

The judge counts parity only once it has decoded all three parts. It decoded a part when storage announced it, or when copies were next counted on that disk.
A part that a server finds at its start is never announced, and this server was restarted twice and removed before any count.

The judge now decodes the parts that a server has at each start. What it demands of the disks is unchanged.

That changes nothing in a run, so the same seed at the same commit shows the fix. There is no scripted test.
