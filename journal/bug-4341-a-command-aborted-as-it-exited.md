# Bug 4341: a command could abort as it exited

Status: fixed. Found by shaking a new test of the bridge.

**How it showed.** The bridge ended with SIGABRT and no message, after a clean stop. With 24 bridges on three cores, that was 5 of 2,368 stops.

**Cause.** A core showed the main thread in the exit handlers, and another in a TLS handshake, for the thread that watches the group's members. AWS-LC's handler had destroyed its source of randomness, and it aborts without one. Any command with such a thread could do the same.

**Fix.** `main` registers one last handler, which ends the process before the others run. To stop every thread first would have each command wait for calls that it no longer needs.

**Test.** `commands/exit_handlers_run_beside_other_threads.py`, in which a preloaded handler stands for the race.
