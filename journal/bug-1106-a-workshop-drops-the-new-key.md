# Bug 1106: a workshop's replacement ends the old key, and drops the new one

Status: open. Found by a tester of readers' clients.

A workshop runs `enroll NAME --replace` where the credentials cannot be written. It exits 1, no key works, and the try counts against the day's limit, which may refuse the repeat.

By reading, `authority/src/batch.rs` tells the group before it saves the key, though `--csv` saves first. It could save a pending key, and have a repeat go on with that. No fix has been tried.

The tester made the whole folder unwritable. Since the fix of [bug 832](bug-832-a-repeated-replacement-ended-a-fitted-key.md) that fails before the group is told, so the bug now needs a fault in `vehicles/` alone, or one that begins meanwhile.

The open case is `testing/reproductions/access/workshop_drops_the_new_key.py`.
