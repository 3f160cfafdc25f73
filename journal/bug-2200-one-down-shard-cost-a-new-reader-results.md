# Bug 2200: one shard that was down cost a new reader of commands the others' results

Status: fixed. Found by a tester of readers. The fix of bug 2002 missed it.

**How it showed.** `command feed --follow` began with no cursors while a shard had no quorum. It gave nothing until the outage ended, and then 32 of the 40 results that a sound shard had meanwhile, with no error.

**Cause.** A new reader is excused what was forgotten before it began. It asked each shard for that place in turn, and insisted on an answer. So the shards behind a silent one were excused all that they forgot during the outage.

**Fix.** The page that names the roots has `now`, the group's time as a change's number. That one place serves for every shard, so the reader asks none of them first.

Asking in turns, or all at once, was the other option. But the children of a closed parent that is down would still have been asked late.

**Test.** `mailboxes/first_reading_in_an_outage.py` failed without the fix. The tester's script now gets 40 of 40.
