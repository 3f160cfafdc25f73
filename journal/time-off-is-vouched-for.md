# Time off counts only if the caller vouches for its clock

## The problem

[`made_ms` is the latest](made-ms-is-a-bound.md) that a report can have been made. A boot's first date was taken to say how long the vehicle had been off. If the clock had been set forward meanwhile, every waiting report was dated too early, with no sign.
That was the rest of [bug 1001](bug-1001-setting-the-clock-misdated-reports.md). It is not rare: a clock that was slow on one day, and a first date from GNSS on the next, are enough.

## The design

The library cannot know, and the caller can. So each date says which it is, and a boot's first is no longer special:

| Call | Its jump since the last date, in any boot |
|---|---|
| `set_date` | May be a setting, and ages no report |
| `set_steady_date`, now in C too | Is time that has passed |

The Rust client's clock is steady within one boot of the machine. Across a reboot it is so only with `trust_the_wall_clock`, or `send --steady-clock`.

**The cost.** A program that does not change has its reports dated late by each spell off that they wait through. That keeps the bound, and is what a vehicle with no clock has always had. With the new call they are within 2.1 s, as before.

## What lost

| Option | Why not |
|---|---|
| Check the clock against the group's at each contact | It would need no new call. But a vehicle that has had no contact has nothing to compare, and a setting back and then forward between two contacts cancels out |
| Leave out the time of such a report | A late bound says more, and costs nothing |
| Ask the kernel whether NTP has the clock | A van that boots out of coverage has not been synchronised when `send` starts, which is the case that matters |

None of these was built.
