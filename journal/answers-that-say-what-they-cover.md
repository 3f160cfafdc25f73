# Answers that say what they cover

Someone who used the product from its manual alone found four answers that misled, and two more came from outside tools and a large enrolment. In each, the answer claimed more than its source knew.

## A query for the time of a crash (bug 3011)

A van was out of coverage, so a query for that time was empty and exited 0. `query --made` now goes by when reports were made.

| Option | Outcome |
|---|---|
| Go by `made_ms` by default | Every query with an `--until` would read to the end of the history, and an answer could have gaps. Programs that page by number would break |
| A hint on every empty answer | It says nothing, and people learn to pass over it |
| Read all later reports before giving the hint | An empty query for last year would read a year |
| **Look at the next 256 reports** | Chosen. A backlog is sent oldest first, so late reports are the first to follow the span. If all 256 are older still, or they cannot be read, the hint is given too, and so says "may" |

The hint costs one more small read, and only for an empty answer. It is missed only if 256 urgent reports overtake a backlog. An answer that has some reports gets no hint, and the help says that its dates are of receipt.

## A silent vehicle (bugs 3012 and 3013)

A hello writes nothing to the log, so a van whose welcomes were firewalled looked like one that had never been switched on. The leader now remembers each session's last welcome, as it does the last refusal.
To log hellos would let a replayed one write to five disks. Memory is forgotten at a failover, so with no welcome the text lists the causes and blames none.
That list left out the likeliest cause for a vehicle that was enrolled offline (bug 3133). If the group has no record of it, `vehicle` now says to register it.

A replaced key gets the same verdict as a revoked one, since the tracker must stop either way. `vehicle` and `status` now look at the session before they name the reason.

## Counts and widths (bugs 3014 and 3015)

`status` said "from 50,000 sessions" when 805 had connected. To count those that have reported would need a new figure in each shard's index, or a scan of it for each status. The line now says what the figure is.

No integer in `openapi.yaml` had a `format`, so generated clients gave times 32 bits. A unit test now reads the file and fails for an integer without one. Three random ids need all 64 bits, and are `uint64`.

## An enrolment that met a stall (bug 3016)

`enroll` took any failure to register for "the group is out of reach", printed a note and exited 0. One run of 1.4 million left 47% unregistered that way.
An enrolment is now offline only if no server answers it at all. Otherwise it fails unless every vehicle is registered. To wait for the stall to end was the other option, but a shard may be down for hours, and `register` already goes on from any point.

## Tests

`operators::vehicle_does_not_blame_the_credentials_of_one_that_only_misses_its_welcome`, `operators::a_vehicle_whose_old_tracker_goes_on_sending_is_not_called_revoked`, `operators::enroll_succeeds_without_registering_only_if_no_server_answers`,
`every_integer_in_the_description_has_a_width_and_times_have_64_bits`, and the check of a late report in `commands`.
