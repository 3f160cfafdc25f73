# Bug 251: a small leap of group time put reports' dates ahead

Status: fixed. Found by the storms, on seed 100369.

Every wall clock was right, and a report was dated 1.6 s after its ack.

Group time had fallen 1.6 s behind, and then caught up in one step. A reading of the wall clocks is brought up to date by the group time that has passed since.
So those that were on their way seemed 1.6 s older than they were, and put the date ahead until the next ones came. Only a leap of over 2.5 s made them too old to use.

Now a server notes where its group time last leapt by over 0.5 s, and uses no reading from before that. The date runs on by itself meanwhile.

`a_small_leap_of_group_time_moves_no_date`, in the simulation's `clocks.rs`, fails without the fix. The storm's seed now passes.
