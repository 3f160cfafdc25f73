# Bug 3641: a parked van could not change hands for 30 days after a restore

Status: fixed. Found by [a newcomer's trial](a-newcomer-and-a-vans-life.md).

For a vehicle that has not reported since a restore, the lost span lasts 30 days longer. `erase --until` and `credential issue --since` refused any time in it, and advised one "after them", which was still to come.
A van that is being sold is often parked, and one such van refused its whole list.

They now read the vehicle's last report. If it is from before the loss, every report that the group has is earlier, so the number is that of the next. If it is later, or is itself lost, they still refuse.

**Test.** `histories/parked_van_is_sold_after_a_restore.py`.
