# Bug 829: a look-up cut rows from the ledger

Status: fixed. Found by a tester of odd input.

The guide has operators delete rows from `vehicles.csv`. If the editor saved no last line end, `register` exited 0 without the last vehicle, and the next `query` of any vehicle cut that row off for good.
One zero byte cost every row after it, and line ends that were only CR cost the whole file.

There were two readers, and both took anything odd for a write that a crash had torn. One of them then truncated the file, even for a look-up.

There is now one reader. It takes any line end or none, a byte order mark, empty rows, and a spreadsheet's quotes and separators. It refuses any other line by its number. A look-up opens the file only to read it.

A zero at the start of a line is how an enrolment marks lines that it has not committed, so damage just there cannot be told from a crash. Commands now say where they stopped reading, and the next enrolment moves those lines
to `vehicles.csv.unfinished`, where it used to delete them. `revoked.txt` and `group.id` refused a byte order mark, and now take it.

The tests are `a_ledger_keeps_every_row_however_an_editor_saves_it` and `a_zero_byte_within_a_line_is_refused_and_costs_no_row`.
