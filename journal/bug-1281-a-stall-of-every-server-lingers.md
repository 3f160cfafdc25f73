# Bug 1281: a fleet that seldom reports recovers late from a stall

Status: open. Found by an existing test, once an unrelated change had shifted its events. It costs time only.

Every server stalls for 6 s, in a group that is half busy. Waits should be normal 21 s after that ends. They were 1.6, 1.1 and 0.7 s in the next three seconds, and then normal.

The cause has not been traced, and no fix has been tried. It is not new: 4 of the seeds 1 to 12 fail, both at 106b786b and after that change.

`known_issue_1281_a_fleet_that_seldom_reports_recovers_from_a_stall_of_every_server`, in `simulation/tests/overload.rs`, has the seed and the limits that it had as an ordinary test.
