# What junk costs

**Problem.** We aimed to double the junk that one core can discard, and to make it ten times with AF_XDP.

A quarter of all random datagrams look like packets, and each of those was answered with the hint that its ticket had expired. The other three quarters were read only to be dropped.

| Change | How |
|---|---|
| Hints have a budget of 5,000 a second | A vehicle cannot do without its hint, since silence is never a reason to shake hands. So beyond the budget, a sender that repeats its ticket from the same address is still answered, up to eight times a second |
| A socket filter drops what is malformed | It needs no privilege. The kernel has one count for its drops and for overflow, so it is on only above 10,000 malformed datagrams a second, and its drops count as junk only if the buffer was never near full. Behind a router it is not used |
| The XDP program drops the same | Before the kernel's IP and UDP |

| Option, by argument | Why not |
|---|---|
| Only a budget | Under a million a second, a vehicle would need 200 retries for its hint |
| Answer every repeat | A flood of one datagram would be answered in full |
| Drop packets whose seed or period is unlikely | Those of a vehicle that has slept, or whose clock is out, look the same, and need the hint |
| Filter always | `kernel_dropped_total`, which has an alert, would count every stray datagram |

An attacker who sends each forgery twice, an eighth of a second apart, is still answered for half of them.
