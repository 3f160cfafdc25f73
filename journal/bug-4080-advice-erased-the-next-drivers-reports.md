# Bug 4080: the advice after `erase --until` destroyed the next driver's reports

Status: fixed. Found by a tester of the archive, and by one who tried earlier suspicions.

`erase van --until 10min` said to repeat it with `--now`, which counts the span back again. `status` advised `erase van --now`, with no `--until` at all. Either destroyed all 10 of the next driver's reports. No command only purged.

**Fix.** `wrenfield purge` is the second half of `erase --now`, and both advise it. Printing the first command with its date would have mended only one of the two, since a shard does not keep the date.

All the advice that the programs print was then read for a repeat that does more than the first run. Five more were of erasures:

| Where | It now says |
|---|---|
| An erasure that is not yet safe | `wrenfield confirm`, or with `--now` `wrenfield purge` |
| A list that is in force in part, or not yet safe | Repeat it, with the `--until` date that spares later reports |
| Places that may still have the bytes | `wrenfield purge` |
| Earlier versions that the key may not delete | `wrenfield purge` |
| A copy in another group's folder | To give that group's erasure an `--until` date |

**Test.** `archive/advice_erases_the_next_drivers_reports.py`, for each of the two. It also requires that the bytes go.
