# Bug 4008: a zone that was cut off held its vehicles

Status: fixed. Found by a tester of vehicles, on the layout of the guide to clouds.

A zone was cut off from the other two for 40 s, while vehicles still reached it. Its vans waited for all 40 s, though their other addresses worked. With the zone killed they waited half a second.

A server that was cut off answered Busy, so that a vehicle would try again sooner, by which time routes would have moved. That was written before vehicles had further addresses. They take any answer for a path that works,
and behind a load balancer no route moves.

| Change | Why |
|---|---|
| A server that knows that it is cut off sends no Busy, to a packet or a hello | It cures firmware that cannot be recalled |
| A vehicle takes the next path after three refusals in a row | A server of 0.4.0 still says Busy, and so does one that lacks only the way to one shard |

One refusal is not enough, since every election draws one or two, and a packet that goes elsewhere costs a crossing between sites.

The cost falls on a vehicle with one path. Beside a site that is cut off it now retries after its timeout, of 250 ms at first, where it was told 150 ms. Both waits grow alike for ten minutes. After that it takes the silence for a lack of coverage, as it does a dark site's, and may add a sixth to the outage.

The tests are `a_site_that_is_cut_off_is_as_silent_as_a_dark_one` in the simulation, `paths_that_only_refuse_are_left_as_dead_ones_are`, and Python's `test_an_address_that_only_refuses_is_left`.
