# Bug 1050: one bad small piece cost a restore the whole large segment

Status: fixed. Found by the judge of restores from random sources, `testing/reproductions/sources/random_sources.py`.

Seven of 60 restores lacked reports that a disk had in a sound part. The command named each loss. This is what bug 602 had left.

**Cause.** A part is written whole or not at all, and segments were split only where a disk ends. An older disk has a large segment's reports as many small ones. If one of those was damaged, all were given up.

**Fix.** Segments are also split wherever a source's segment or log begins or ends. The cost is more small objects, since each disk may have some 32 small segments.

**Test.** `testing/reproductions/sources/one_small_segment_is_missing.py`.
