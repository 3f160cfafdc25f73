# Bug 300: a deposed leader with a slow clock gave erased reports

Status: fixed. Found by a tester of the clients.

A shard's leader had a clock that ran at 55% of its pace, and was cut off. For up to half a second after `erase` had returned at another server, it still gave pages of the feed with the erased reports.

A feed that is far behind is read on the lease alone. `erase` waited for one lease on the new leader's clock, but the old leader counts its lease on its own.

`erase` now waits for two, which covers a clock at half its pace. That costs up to a second more, and only just after an election.

`a_leader_whose_slow_clock_stretches_its_lease_gives_out_no_erased_report`, in the simulation's `erasure.rs`, fails without the fix.
