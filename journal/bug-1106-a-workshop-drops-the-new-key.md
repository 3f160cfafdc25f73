# Bug 1106: a workshop's replacement ends the old key, and drops the new one

Status: fixed. Found by a tester of readers' clients.

A workshop runs `enroll NAME --replace` where the credentials cannot be written. It exits 1, no key works, and the try counts against the day's limit, which may refuse the repeat.

The group was told before the key was saved, and the limit counts keys. The key is now saved in `pending-keys/` first, and a repeat within a day goes on with it. That also covers a call whose answer is lost.
A key that has reached the vehicle's credentials is never used again, or a later replacement would leave a stolen tracker working. To count vehicles instead would let a thief replace one without limit.

The tester made the whole folder unwritable. Since the fix of [bug 832](bug-832-a-repeated-replacement-ended-a-fitted-key.md) that fails before the group is told, so the bug now needs a fault in `vehicles/` alone, or one that begins meanwhile.

The case is `testing/reproductions/access/workshop_drops_the_new_key.py`.
