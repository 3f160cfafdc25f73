# Bug 1282: some surges take over 30 s to clear

Status: open. Found by `every_surge_keeps_to_its_bounds`, once an unrelated change had shifted its events. It costs time only, and only to backlogs.

[Bug 107's entry](bug-107-three-overloads-outlast-their-causes.md#the-surge-fixed) warned that another draw of routes could need more than 30 s. Seeds 33 and 39 of the 64 now do.
Before that change, seed 102 took 32 s, and was one of only four new seeds that we ran.

With [the patch for bug 731](bug-731-syncs-that-vary-pass-for-lag.md), seed 102 took 20 s. But others then waited just over their bound on another seed, so it was not kept.

`known_issue_1282_so_does_a_surge_on_any_routes`, in `simulation/tests/overload.rs`, has those seeds. The ordinary test keeps the other 62, with the same bounds.
