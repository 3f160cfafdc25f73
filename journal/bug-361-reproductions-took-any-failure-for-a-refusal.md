# Bug 361: reproductions took any failure for a refusal

Status: fixed. Found by a review. It was in the tests, and not in the servers.

Many scripts were written before their bug's fix was chosen, so they said `held` if a command failed in any way. That hid two things.

- Bug 125's case never reached its query. Its second restore was refused for backups from before a rekey, which has nothing to do with that bug.
- [Bug 343](bug-343-restarted-snapshots-hide-a-lost-server.md)'s case took a hang for a refusal, while the bug was there in six runs of six.

About forty scripts had a check of that kind. A script now either needs its command to succeed, or names the refusal that it expects, with `is_refused`. A hang or another error gives no verdict, and fails the run.
Scripts that counted reports wait for an answer, where they took a failed query for a right one. One that said `held` on a machine too slow for its set-up now says `skipped`.
