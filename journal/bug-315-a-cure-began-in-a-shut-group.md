# Bug 315: a cure began unasked in a group that a restore had shut

Status: fixed. Found by a tester of the operator's commands. It is the rest of [bug 258](bug-258-a-cure-changed-a-group-that-had-gone-back.md).

`restore --in-place` was killed during its roll call. `rekey --fresh` or `recover` then asked nothing, and the repeated restore refused every backup until it was given `--trust-earlier-backups`. Nothing was lost.

The look that comes before a cure passed over a shut group, which writes no backup under the new cure.
`rekey --fresh`, `root retire` and `recover` now ask there too. It is only a question, since a theft may have to be cured before a restore can end. A script needs `--yes`. No format changes.

`commands/cure_begins_in_a_shut_group.py` shows it, with no argument and with `recover`.
