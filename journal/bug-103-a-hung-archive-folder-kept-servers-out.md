# Bug 103: a hung archive folder kept servers out

Status: fixed. Found by the review of 7bb62ac.

While the archive's folder hung, as a hard NFS mount does, one failed sync kept a server out of service until the mount came back.

A server waits for its archive's threads before it reopens its storage. The library lists a folder on the caller's own thread unless it is called within a runtime, so no timeout could end that.
Opening the folder, and looking for unfinished uploads, also blocked the caller.

All three now run on the store's own threads, and the caller gives up at its timeout or when the store is closed. A thread that is stuck in the mount stays there until the mount returns.

`testing/reproductions/stalls/hung_mount_keeps_servers_out.py` shows it.
