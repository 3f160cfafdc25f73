# Bug 4203: after a revocation or a move, a part was called saved for a twin's equal report

Status: fixed. A tester of the core found it, in 20 of 400 sessions of a random walk.

A repeat under an issued number is `saved` only if it begins after that number's claim. A new key wipes the place of the claim, and the gateway's stop kept only the number. So all that earlier writers had saved passed for the last one's, and a report was lost.

A stop now marks every position before the claim as shared, in the note that it already had room for. So no format changes. A stop that an earlier release made has no such mark.

The test is `gateways/part_is_called_saved_for_a_twins_report_after_a_move.py`. The tester's walk then found no loss and no unlisted repeat, with issued or chosen numbers.
