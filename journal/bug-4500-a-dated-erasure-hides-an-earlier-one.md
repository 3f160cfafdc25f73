# Bug 4500: a later `erase --until` hides an earlier erasure from the list of endings

Status: open. Found by a tester of the fixes to erasures. 0.4.0 does not have it: it came with `22b76f48`.

The API erased all three reports of a van. After a power cut, `erase --until` with a time among them found nothing more, and `confirm` succeeded. A restore from older copies of the disks, with no archive, then served the two erased reports from after that time. That happened in 3 runs of 3, and not without the `--until`.

**Cause, by reading.** A shard lists only its latest erasure, and `takes_in_more` alone carries an earlier one's numbers past the date. `first_report_since` passes over erased reports, so both erasures have the same bound, and the later one's date spares what lies after it. `DatedErasure::earlier_below` makes the same comparison. No fix has been tried.

**Test.** `histories/dated_erasure_hides_an_earlier_one_of_everything.py`, which is expected to fail.
