# Bug 1150: `safe-to` counted a server that was stopping

Status: fixed. Found by storm 212, once it had a spell that replaces the root.

**How it showed.** One voter was dead, and another had been told to shut down 3 s earlier. `safe-to stop --spare 0` agreed to stop a third.

**Cause.** A server that is stopping answers and acks until it exits, so its leaders call it sound. `safe-to` heeded `stopping` only when it counted receivers.

**Fix.** Such a server counts as gone already, as a reserved one does. The storms only check these answers, so the fix reshuffles none.

**Test.** `a_server_that_is_stopping_is_no_spare_for_the_stop_of_another`.
