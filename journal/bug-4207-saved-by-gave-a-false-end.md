# Bug 4207: with `saved_by`, a page that began beyond that time had a false `end`

Status: fixed. A tester of the core found it.

The page's first report beyond that time was taken for the session's first, and `last` counted back from the present end. So the last 3 of 10 came as an empty page that ended at 17.

Such a page now finds the true end by halving, at up to 40 reads of one report, and `last` counts back from there. To leave `end` at the session's count would have had a reader that stopped just at that place ask for ever.

The test is `answers/saved_by_gives_a_false_end.py`.
