# Bug 2271: an erasure that found nothing waited after a restore

Status: fixed. Caused by [bug 2223](bug-2223-an-idle-erasure-was-not-recorded.md)'s fix, and found by an existing case.

In a restored group, `erase --now` of a van with no reports took about two minutes longer than before.

**Cause.** The restore's own blackout counted as one in which the disks may have gone back, so the erasure was recorded and began a purge. What that purge waited for was not traced.
The first guess was the former group's folder, but the purge ended while that was still there.

**Fix.** Only a blackout since the last restore counts.

**Test.** `the_disks_may_have_gone_back_only_in_a_blackout_since_the_last_restore`, in `shard/state/unknown.rs`.

`histories/van_of_a_former_group.py` took 152 to 163 s with the bug, and takes 32 to 45 s without it. It failed in only one run of five, when the command timed out, so it does not reliably show this bug.
Checks of the command's exit code and of its message could not tell the two apart.
