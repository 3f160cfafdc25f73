# Bug 1364: reports were erased unsaved, by a count of others that had been wiped

Status: fixed. It was a documented limit.

If the newest records vanished while the device was off, the next reports took their places. If one of those was then destroyed, no hash could show that, and the group's count erased them.

The outbox already doubted what was pushed behind a visible hole. It now doubts whatever is pushed after any boot, until that is sent or the group is heard from. The vehicle is then renumbered instead.
It costs two checkpoints in each boot that pushes a report.
At first the reports were sent even if the second checkpoint failed, and the random lives then showed repeats after a spell of misreads. They now wait until the flash takes it.

A second device with the same credentials, together with a destroyed report, still has that effect. The vehicle then sees just what it sees when a saved report decays, and to doubt that would repeat reports after a single fault.

The test is `no_report_is_erased_unsaved_if_the_newest_left_no_trace_and_another_is_destroyed_after_the_next_boot`.
