# Bug 3155: a vehicle that cannot read its reports believes a clone's count

Status: fixed for a silent chip. It is open for a destroyed report, but no longer silent. Found by a tester who judged the limits of [the design](unknown-is-not-gone.md).

A clone saves some reports of its own. The vehicle's ordinary chip is then silent for 30 s while an urgent report waits. The vehicle took the group's count for its own reports, and erased them unsaved, with no renumbering. A destroyed report has always had the same effect.

**The fix.** The vehicle takes the group's position and erases nothing. It stores a *claim* in the urgent outbox: the two positions, and where the reports between them begin. Urgent reports go on, and ordinary ones wait. Once the chip answers, the hash bears the claim out and they are erased, or else the vehicle is renumbered.

| Option | Why not |
|---|---|
| Wait for the chip | One lost ack and a chip that a crash has broken would hold back the alarm for good. That takes no clone |
| Renumber | It repeats reports whenever there is no clone |
| Send the alarm from the group's position, and account for it later | It needs no state, but a second alarm would wait for the chip |
| Keep the claim in RAM | A chip that misreads may still take a checkpoint, and a boot would then have lost the position to hash from |

It cost about 2.5 KB of the example's flash. No longer inlining seven small functions gave back 5 KB.

**A destroyed report cannot be checked.** The group has only a running hash, and the lost bytes are in it. After a boot, a lost ack and a clone then look alike. To doubt the count would repeat a window of reports for every such hole, and to store each packet's end would cost every sound vehicle a write a packet. So the count is believed, and `unchecked_reports` says for how many, until the next boot.

**Also left.** A silent chip's reports are still erased by count if [a welcome stands in for the ack](../crates/protocol/vehicle/src/vehicle/late.rs), which takes a round trip over 10 s, or if the clone stops exactly at an earlier place of the urgent report.

**Tests.** `a_silent_chips_reports_are_erased_only_if_they_prove_to_be_the_ones_that_were_saved` and `reports_that_are_erased_on_the_groups_count_alone_are_counted`. `known_issue_3155_nor_are_those_around_a_destroyed_report` is expected to fail.

## A second tester's verdict

**The old test was right, and its replacement is stricter.** It has the same case, asks for each report exactly once, and adds boots and a locked chip. It does not look for a repeat of an urgent report beside a clone, which a renumbering allows. Reading `claim.rs` found no loss, and no repeat without a renumbering.

**Bug 3183, fixed, went round the claim.** If the clone had saved exactly one report more than the vehicle held, the last was taken for either kind, and the others were erased unread. Ten of ten were lost with no sign. The chip must now answer first. That holds back no alarm, since the renumbering that follows needs the chip too. The test is `a_silent_chips_reports_outlast_a_clone_that_has_saved_one_more`.

The two cases under "Also left" are silent losses, and have no test.

## Every account now has its grounds

Patience turned "unknown" into "lost" inside the account, and each caller had to remember that. An account now comes with its *grounds*: a hash, a count across a proven hole, or an unknown. One match erases, and never on an unknown.
That ends both cases under "Also left". A late welcome is as if it were lost. An urgent report that only its earlier place would account for waits for the chip, and so does the next.

**Bug 3260, fixed,** was found on the way. If the *urgent* chip was the silent one, sound ordinary reports were erased for a clone's, though their hash had shown that the group lacked them.

**A release by count is told of.** It gave a plain `WRENFIELD_ACKED`, and its counter ended with the boot. It now gives `WRENFIELD_UNCHECKED`, or a warning in Rust and `send`. The count is stored in the same checkpoint as the release.

**It stays a known issue, since a design could end it.** Neither of these was built:

| Design | What it needs |
|---|---|
| Store each packet's end before it is sent | About 4% more wear in a backlog, and room that a full outbox lacks. Where an end is missing it must repeat reports |
| Have the group say whether another ticket has saved reports since the vehicle's own last | A ticket's identity in the welcome and in each session's state, and a checkpoint at each handshake. It has no such gap, and is the better |
