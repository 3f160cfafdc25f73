# Bug 3155: a vehicle that cannot read its reports believes a clone's count

Status: open. Found by a tester who judged the limits of [the design](unknown-is-not-gone.md).

A clone saves some reports of its own. The vehicle's ordinary chip is then silent for 30 s while an urgent report waits. The vehicle takes the group's count for its own reports, and erases them unsaved, with no renumbering. A destroyed report has always had the same effect.

**No fix has been built.**

| Option | Why not |
|---|---|
| Wait for the chip | One lost ack and a chip that a crash has broken would hold back the alarm for good. That takes no clone |
| Renumber | It takes a write to that chip, and repeats reports whenever there is no clone |
| Keep the position, and check it once the chip answers | This is the lead. It must outlast boots and further urgent reports, and the example has 184 bytes of flash left |

**Test.** `known_issue_3155_nor_are_they_erased_if_a_clone_has_saved_as_many` is expected to fail.
