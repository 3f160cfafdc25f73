# Bug 2070: a storm tried to finalise while a scrub had a server out

Status: fixed. Found by storm 9026 at `c0e8f559`, which fails with "a whole group cannot be finalised". The fault is the simulation's.

| Time | Event |
|---|---|
| 38.296 s | Many of server 4's files are damaged. One bit is flipped in its oldest log file |
| 70.811 s | The last spell's faults end |
| 73.232 s | Server 4 recovers its log. It finds the damage in later files, but says nothing of the oldest |
| 83.234 s | Its first scrub, due after 10 s, finds that file damaged. The server goes out of service to reopen its log |
| Next | `upgrades::finish` asserts that every server is running |

The server does as it was designed to. Recovery checks only the entries that it reads, and leaves the rest of each file to the scrub (`storage/src/log/scrub.rs`).
We infer that the bit was in entries that recovery did not read. We did not decode the file, and the storm ends before the server can return.

`run_until_whole` is meant to wait for such scrubs. But `wait_for_log_scrubs` goes by `is_log_damaged`, which `check_recovered` clears at every recovery, and it passes over servers that are not running.
So the group counted as whole with a scrub still to come, and that came during the spell's closing checks. No server was left to upgrade, so `roll_forward` did not wait either.

**Fix.** `upgrades::finish` waits for a whole group first, as an operator would. The group can still count as whole with a scrub to come. A second flag, for damage that no scrub has had time to find, was not built.

**Test.** `finalising_waits_for_a_server_that_is_opening_its_log` puts a server out with a failed sync, and fails with the same words without the fix. Seed 9026 was not run again at its commit.
