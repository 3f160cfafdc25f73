# Bug 3800: a refusal was forgotten for a later silence

Status: fixed. Found when [bug 195](bug-195-a-refused-admin-skipped-the-checks-of-the-root.md)'s reproduction failed once in a whole run of CI.

A command tries each server in turn, and kept only the last one's error. So if four servers turned a retired admin's certificate down and the fifth was silent, the group counted as out of reach.
`enroll` and `credential issue` then went on without it, and made keys that the group refuses.

We did not see why the last server was silent in that run. With four of the five stopped, it happened to all four commands.

**Fix.** An alert from any server is kept over a later silence.

**Test.** `commands/retired_folder_with_a_refused_admin.py restart alone`.
