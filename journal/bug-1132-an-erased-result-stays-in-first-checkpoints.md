# Bug 1132: an erased result stays in a restored group's first checkpoints

Status: open. Found by a tester of bug 890's fix.

A vehicle has a command's result, and the group is restored. `erase --now` succeeds, but each server's `restored/` folder under `servers/` in the group's folder still has the result.

The restore wrote those checkpoints, and no erasure reaches them. No fix has been tried.

The open case is `mailboxes/erased_result_stays_in_first_checkpoints.py`.
