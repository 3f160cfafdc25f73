# Bug 4042: `erase --until` had a mailbox forget the results that it spared

Status: fixed. A tester who recorded clients under faults found it. It took no fault.

A van did 28 commands for one driver and 4 for the next. The first 28 results were erased. After 4 more commands the mailbox forgot the spared 4, which were seconds old, and kept the 28 empty letters.

**The cause.** A mailbox keeps the 32 letters that ended last, and took the number of a letter's last change for when it ended. An erasure gives each letter that it takes a new number, so that the feed tells of it.

**The fix.** Erased letters count as having ended before all others, which they did, since an erasure takes whatever came before a date. A second number for the ending would have been exact even if the clocks had stepped back,
but it would have cost 9 bytes a letter, and done nothing for letters that were stored already.

**Test.** `mailboxes/erase_until_makes_a_mailbox_forget_its_newest_results.py`.
