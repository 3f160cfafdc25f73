# Bug 3151: a footnote without a place repeated an urgent report

Status: fixed. Found by a tester who ran the random lives on new seeds. It was in no release.

An urgent report went alone, since its place could not be stored. After a boot its ack came, and the power failed between the footnote and the note that it was saved. It was then saved twice, with no renumbering. That was 4 lives of 13,262, on five sectors or more.

**Cause.** The next boot took the ordinary outbox on to the footnote's position. It takes the footnote for the front report's only if the note has that place, and this one had none.

**Fix.** The place is stored before the footnote.

| Other option | Why not |
|---|---|
| Store that it is saved first | A power cut would then cost the pointer to the newest |
| Put the report's serial in the footnote | A report that vanishes leaves its serial to the next, which would be erased unsent |

**Test.** `an_urgent_report_whose_place_could_not_be_stored_is_saved_once_if_the_power_fails_at_its_ack`. At first it passed without the fix: its cuts all fell within the erasure before the footnote.
