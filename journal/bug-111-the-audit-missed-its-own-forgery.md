# Bug 111: the audit missed its own forgery

Status: fixed. Found by the review of 7bb62ac.

The scenario `lost_twice` once ended as inconclusive, with seed 90417, because the checker accepted a record into which a second acceptance of one report had been forged.

The forgery was made from the last saving ack in the record. A short ack to a vehicle that cheats may not open until the whole history has been read, and is then recorded last,
with the time at which it arrived. If that was just before an unsafe recovery, the checker left it out, since the recovery may undo what it says. So it left the forged copy out too.
We do not have that run's record, but a record of three such acks is missed in the same way.

That also showed a blind spot. The checker would have missed a real double acceptance in the seconds before an unsafe recovery. The recovery may give a number out again, but until it comes there is only one log.

Forgeries are now made from acks that the checker counts. An ack that may be forfeit is held against every lasting ack before it, and against the others of its own spell.
A new forgery, `the_lost_accept_a_replay`, tries that in every scenario with an unsafe recovery. The servers have not changed.

`testing/audit/test_doctor.py` shows both. Two of its three tests failed before the fix.
