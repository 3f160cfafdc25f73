# Bug 794: a former holder keeps erased reports in a damaged log

Status: open, with no test in CI. **The cause is not known.** Found by storm 605030 at `993dcc26`, and by no other of several thousand.

A server set several damaged files of its log aside. A vehicle was then erased and purged. A minute after the storm had calmed, one of those files still had its reports. The server no longer held that vehicle's shard, and no read can return them.

A former holder should wipe its log soon after a move. A wipe spares files that are set aside until every replica on the server is intact, which may be why this one did not.
By reading, `erase --now` asks each former holder, and so would not have succeeded. Storms do not run that command.
