# Bug 4490: a log that had been named as forked was deleted at the rightful log's next move

Status: fixed in part. Found by a tester of [bug 4087](bug-4087-a-forked-log-was-deleted.md)'s fix.

A replica knows that it has forked by being past the directory's last move without having it. Once the rightful log had grown and moved again, the fork was no longer past that, looked merely behind, and was deleted.

**Fix.** A server that the log has left remembers the verdict, and goes on naming and keeping the fork.

**What is left.** It remembers only until it restarts. To outlast that, the verdict must be saved, which needs a new format. So far nothing is saved on evidence that a stolen server can forge.

**Test.** `histories/forked_log_is_deleted_at_the_next_move.py`. With `restart`, it is expected to fail.
