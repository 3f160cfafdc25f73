# Bug 869: a restore took one store for two regions

Status: fixed. Found by a tester of restores.

With `--from STORE --to us=STORE`, the new group lacked all 50 of the other region's archived reports. Bug 1009, in which two `--to` name one store, has the same cause.

**Cause.** Nothing refused that, and every object counted as missing if its store's URL was also a `--to`.

**Fix.** It is refused, as `archive set` refuses it. No object counts as missing until it has been looked for.

**Test.** `testing/reproductions/sources/one_store_for_two_regions.py`.
