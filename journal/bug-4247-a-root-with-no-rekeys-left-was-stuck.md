# Bug 4247: a root that used up its rekeys before `root retire` was stuck

Status: fixed. Found by a tester of an operator's tools.

After a roll and 254 more fresh rekeys, `root retire` said to roll, and `root roll` said to retire. The retirement travels with a fresh rekey, and the root had no series left.

With none left, `root retire` now publishes the retirement as it would any record, and says that the secret is not new until the next roll. To keep the last series for the retirement would not have helped a folder that is stuck already.

`access/root_that_uses_up_its_rekeys_is_stuck.py` is broken without the fix.
