# Bug 326: a stale server took a third removal while the control group had no quorum

Status: fixed. Found by a tester of the fix of [bug 305](bug-305-a-stale-server-took-a-third-removal.md).

With the control group down, the first two removals raised no version. The command took the stale server's directory for the latest, and `remove --now` then took a shard's third voter without asking.

Commands now take the removals from every directory of the latest version.

`commands/third_removal_goes_to_a_stale_server.py no-quorum` is broken without the fix.
