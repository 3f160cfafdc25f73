# Bug 458: `init` let a server be its own BGP neighbor

Status: fixed. Found by giving `init` 25 lists that each had one oddity or mistake.

A `bgp` line could name the server's own address, the anycast address or 0.0.0.0. `init` wrote a `bird.conf` that BIRD accepts, and that names no router to announce to. Nothing else looks at BGP sessions, so nothing would have said so.

`init` and `add` now refuse those. `a_list_that_would_strand_vehicles_is_refused_with_its_cause` has all three.
