# Bug 1366: a gateway's part is saved twice if its vehicle has a tracker between two tries

Status: open. It is what the fix of bug 624 left.

Once a vehicle is given back, the leader cannot tell the gateway's own last reports from a tracker's with the same bytes. It answers `conflict`, and the gateway sends them again.

A fix needs each session to remember where its gateway stopped, which is new state in every checkpoint and backup. It was not built.

The test, which is expected to fail, is `gateways/part_is_repeated_after_a_spell_with_a_tracker.py`.
