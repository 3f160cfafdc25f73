# Bug 702: small pieces are repaired slowly

Status: open. Found by a sweep of new storms: seed 400041, which replays at commit 0ca9cfe3.

After two servers return on old disks, the group is not whole within the storm's 90 s. No report is lost, and `status` shows the segments that have too few spare disks.

Repair is not stuck. Server 20 makes 210 pieces at a steady two a second, all for segments with no disk to spare, and none of those tasks fails. Shard 1, which the failure names, has one to spare, so it rightly waits.
The median piece has 322 bytes. But a server has two workers for repair, and each asks its peers about a piece one at a time (`Sources::copy_of`), and again for each piece that it decodes from.
So we take round trips to be the limit. We did not time the steps of a task.

The storms' tiny flushes make this far worse than pieces of the usual size would.

No fix has been written or tested. Ask all peers at once, or repair several small pieces at a time.
