# Bug 1281: a fleet that seldom reports recovers late from a stall

Status: the overload that fed itself is fixed. Open for routes that a stall leaves very uneven. Found by an existing test, once an unrelated change had shifted its events. It costs time only.
What is left is not fixed. It is among [the known issues](../docs/known-issues.md#overloads), and keeps its test.

Every server stalls for 6 s, in a group that is half busy. Waits should be normal 21 s after that ends. On about a third of the seeds they were not, also at 106b786b.

## The cause

Servers return to the routes up to half a second apart, and a simulated vehicle keeps its route. So the first that is back keeps up to a third of the fleet, which takes four fifths of its loop.
That server then stayed behind for as long as we watched. It refused every other packet, and each of those vehicles was back in 200 ms with the same report. The refusals took the last fifth.

The waitlist asks two vehicles back for each that is admitted, so with one refusal for each admission it never grew. And a retry that was already in the socket when its ack left was saved and acknowledged again.

## The fix

- Once a loop has been refusing for 3 s, it asks back one vehicle for every four that it admits.
- A loop that is behind drops a retry that has crossed its ack, as it does one whose reports are on their way. If that ack is lost, the next retry is answered.

| On seeds 1 to 32 | Waits are normal from second, at worst | Seeds with a long wait after the limit of 27 s |
|---|---|---|
| Only the first rule | Not in the 42 that we ran | 2 |
| **Both** | **25** | **1** |

On 16 seeds, neither the second rule alone nor refusing every packet at twice the target ended the worst cases.
To ask back fewer from the first refusal made others wait up to 1.6 s at the start of a surge, against 1.1 s.

**The cost.** In an overload of over 3 s, a fresh report that is refused may be told to wait for seconds, where it used to be 200 ms.

`refusals_end_after_a_stall_although_it_leaves_one_server_a_third_of_the_fleet`, in `simulation/tests/overload.rs`, shows the bug.

## What is left

A loop that is four fifths busy has a slow second now and then, by chance. Even on even routes, a second's p99 is 230 to 301 ms in this test, against its limit of 300.
To ping at every tick while cut off did not bring servers back closer together. To hold them all out until one moment would, but every stall would then be longer.

`known_issue_1281_a_fleet_that_seldom_reports_recovers_from_a_stall_of_every_server` has the first test's workload and limits, on as many seeds as it takes to fail. It excuses none, and 2 of the first 10 fail, with seconds of 304 and 339 ms.
Two ordinary tests keep that from growing worse. One has the limits that first did so: on seed 1, the last second is normal and all is acknowledged within 1 s. The other lets at most 3 of those 10 be late.
