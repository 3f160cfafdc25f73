# Bug 4491: `erase --until --now` left the seller's reports in a forgotten shard's tails

Status: fixed. Found by a tester of [bug 4380](bug-4380-a-purge-deletes-a-forgotten-shards-tails.md)'s fix.

A closed root that came whole through an unsafe recovery looks after the folders of the splits that were forgotten. It recorded an erasure that adds nothing to its own history only if that was for all of a vehicle's reports. So a handover began no purge there, and since 4380's fix later purges kept those reports too.

**Fix.** Such a root also records an erasure that has a date, and one that is repeated. Each then costs it a purge. The test has only the first kind.

**Test.** `histories/handover_leaves_reports_in_a_forgotten_shards_tails.py`.
