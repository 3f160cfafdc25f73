# Bug 910: `command send --wait` did not end

Status: fixed. Found by a tester of commands to vehicles.

**How it showed.** It outlasted the expiry of a command that the van had stored. With `--vehicles` it ignored SIGTERM.

**Cause.** Such a command stays `received`, which counted as pending. The wait never looked at the flag that signals set.

**Fix.** It stops at that expiry, by its own clock. Once all is queued, a signal ends the process.

**Test.** `mailboxes/send_waits_for_ever.py`.
