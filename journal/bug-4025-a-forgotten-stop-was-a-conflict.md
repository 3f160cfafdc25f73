# Bug 4025: beyond 32,768 moved vehicles, a gateway saved a report twice with no sign

Status: fixed. A tester of promises that had no check found it.

A shard remembers where gateways stopped for 32,768 vehicles, and should answer `doubtful` for the others. It did so only if the session ended within the part. Once a tracker had taken it further, the answer was `conflict`, for which the guide says to send the part again and record nothing.

A shard that may have forgotten any stop now answers `doubtful` to each part that begins among the reports that its gateway found on its return. A split's children have only half of the table, so the parent hands them a stop under the key 0, which says that its own was full. Earlier releases keep that like any other, so it needs no group version.

The price is that in such a shard, a first part that assumed a wrong position is `doubtful` too. A child that was split off by an earlier release does not know of its parent's table.

The tests are `gateways/forgotten_stop_has_a_gateway_save_twice.py`, and `a_shard_forgets_the_oldest_stop_first` for the children.
