# Bug 1711: after a claim, a tracker's equal report passed for a gateway's

Status: fixed. Found by reading, while fixing bug 1366.

**How it showed.** A gateway held an unsaved part while its vehicle had a tracker, which saved the same bytes. Once the vehicle was given back, the gateway asked for its position, and then sent the part. That was called `saved`, and was lost.

**Cause.** The guard of bug 624 held only until the session had seen a writer, and a claim or a question is enough for that.

**Fix.** That of [bug 1366](bug-1366-a-part-is-repeated-after-a-spell-with-a-tracker.md): the shard knows which numbers are not the gateway's.

**Test.** `gateways/part_is_repeated_after_a_spell_with_a_tracker.py unsaved`, and that bug's simulated tests.
