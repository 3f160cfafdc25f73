# Bug 4240: a handover was guessed though the clocks had stepped back across it

Status: fixed. Found by a tester of the operator's tools.

`erase --until` destroyed the buyer's first reports after a slow spell, and `--since` gave the buyer the seller's last ones after a fast spell. Both exited 0.

**Cause.** The command looked only for a report of that van whose date was out of order. A van that sent nothing between the time and the step has none.

**Fix.** A page of reports now has `since_came_at`, if its first date came more than once: the first report after each time that the clocks ran through it. The command refuses if a kept report lies between any of those and the one that the dates give.

**What was dropped.** The first idea was to refuse if the van has any report between the date's first and last coming. But one minute of clocks that were a year out would then refuse every date of that year, for every van. So a leap over the date counts only if the clocks never ran through it.

**Cost.** Such a query by date makes two more calls to the shard. A server of 0.4.0 does not give the field, so during an upgrade the command may still guess.

**Test.** `histories/handover_is_guessed_though_clocks_stepped_back.py`, plain and `fast`.
