# Bug 75: a name that was registered after a split missed the earlier reports

Status: fixed. Found by the review of 7bb62ac.

The feed gave null as the name of a registered vehicle's reports from before its shard had split.

Each shard names its own reports, and only the open one was told.

A registration now ends by giving the names to the ancestors, if the vehicles have reports there. It then needs those ancestors to be up.

`a_name_that_is_registered_after_splits_reaches_the_reports_from_before_them` and `answers/name_missing_before_split.py` show it.
