# Bug 3154: a full outbox with no spare stops if a sector dies

Status: open. It loses nothing, and each ack gives `WRENFIELD_FLASH_FAILED`.

[The last checkpoint is never erased](unknown-is-not-gone.md). So if the other's sector dies while all the rest hold reports, the outbox has only the room that is left in one sector. Release 0.3.0 wrote over it, and risked bug 3007.

It was known of four sectors. An outbox that an earlier release filled has no spare either, until it has delivered. A tester took 1,700 lives from earlier releases' C libraries to this one, and two stopped so. Both had five sectors, and had yet to deliver a report.

**No fix has been built.** The lead is to deliver from RAM, with no checkpoint, until a sector is free. A power cut would then repeat reports.

**Test.** `known_issue_3154_so_it_does_for_good_with_no_spare` is expected to fail.
