# Bug 4035: an `enroll` that was stopped left vehicles without keys

Status: fixed. Known from reading, and shown by a tester of suspected bugs.

**How it showed.** Ctrl-C came just after the ledger had taken 2,000 names. The repeat advised `--skip-existing`, which exited 0 with an empty `--out`. The keys were in a draft that no message named.
For a single vehicle it was worse, since its key had been only in memory.

**Cause.** The ledger and the file of credentials are committed in two steps, and nothing finished the second.

**Fix.** A note beside the ledger names the file, and the credentials go to `FILE.unfinished` before the ledger has the names. Whoever next locks the ledger renames that draft if the ledger has its first key, and otherwise deletes it.
To hold signals off would have left SIGKILL and power cuts. To look only beside `--out` would have missed a repeat that is given another.

**Cost.** Four more syncs for each command.

**Tests.** `commands/enroll_is_killed_at_each_sync.py`, and `an_enrolment_that_is_stopped_at_any_step_gives_every_key_or_none`.
