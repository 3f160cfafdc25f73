# Bug 3642: a van whose last report was dated by fast clocks is not called silent

Status: open. Found by [a newcomer's trial](a-newcomer-and-a-vans-life.md).

`vehicles --silent` and `wrenfield_shard_vehicles_silent` subtract the date of a vehicle's last report from the present date. If most servers' clocks were a day fast at that report, and have been put right, the vehicle is left out for a day.
It takes wrong clocks on most servers, and ends when the vehicle next reports.

To list every vehicle whose date is in the future would mend only part of it, since the silence is still too short once that date has passed. It would also list the whole fleet for an operator whose own clock is slow.
A whole cure is for the leader to give the silence in group time, which clocks do not move. That needs a new field in the list, and a rule for the time that a blackout or a restore took. It was not built.

**Test.** `answers/fast_clocks_hide_a_silent_van.py`, which is expected to fail. With `--control` it holds.
