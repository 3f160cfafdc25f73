# Bug 1282: some surges take over 30 s to clear

Status: partly fixed. Open for routes that leave one loop almost no room. Found by `every_surge_keeps_to_its_bounds`, once an unrelated change had shifted its events. It costs time only.
What is left is not fixed. It is among [the known issues](../docs/known-issues.md#overloads), and keeps its test.

[Bug 107's entry](bug-107-three-overloads-outlast-their-causes.md#the-surge-fixed) warned that another draw of routes could need more than 30 s. Seeds 33 and 39 of the 64 took 32 and 31 s.

In seed 33, fresh reports take about four fifths of one server's loop, and that loop was 95% used throughout. So little can be gained, unless fresh reports are refused until they share packets.
The idle 5% came from credit, which shrank for several rounds after a queue had formed, and took as many to grow back.

Now a backlog spends no credit while its receiver's input has waited over 40 ms, and up to 40 ms of a loop's wait no longer counts as lag.

| Tried | Seed 33 clears in | Others' worst second after the first two, against 1 s |
|---|---|---|
| Before | 32 s | 0.72 s, on 24 seeds |
| Eight times the floor of backlogs | 29.5 s | |
| Take 20 ms off a loop's lag | 33.8 s | 1.03 s, on 96 |
| Take a third off it | 24.3 s | 1.24 s, on 96 |
| The same for every reported lag, and allow for jitter | Under 16 s, on another draw | 1.91 s, on 128 |
| Pause at 80 ms, and halve the lag | 30.3 s | 1.22 s, on 24 |
| **Pause at 40 ms, and take off up to 40** | **25 to 30 s** | **0.93 s, on 128** |

Others' waits in the first two seconds fell from 0.80 to 0.56 s on average. `backlogs_give_way_as_soon_as_a_loop_is_behind`, in `simulation/tests/overload.rs`, shows that.

**The cost.** Bulk from other receivers may make a leader's input wait 40 ms longer. On a loop that is always behind, a backlog sends one round in each tick.

## What is left

On seed 33's routes, eight runs took 23 to 32 s, against 25 to 34 before. No setting that we tried kept both bounds on all eight, since backlogs gain only what fresh reports lose.

`known_issue_1282_every_surge_keeps_to_its_bounds` has the first test's bounds and all 64 draws of routes, which are now recorded so that other changes do not draw again.
`surges_that_the_loops_have_room_for_keep_to_their_bounds` again excuses only routes 33 and 39, and passes since [bug 1562](bug-1562-some-refusals-name-no-wait.md) was fixed. Other seeds on route 33 still miss a bound.
Both run each with vehicles that give no age too, as those of 0.1.0 do. Those took about a second longer.
