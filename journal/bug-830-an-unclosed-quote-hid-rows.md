# Bug 830: an unclosed quote hid the rest of a CSV file

Status: fixed. Found by a tester of odd input.

A note such as `"Big Bertha`, in a column that is not read, made `enroll --csv` and `command send --vehicles` act on 3 vehicles of 10, and exit 0.

The `csv` crate takes everything up to the next quote, or the end, for one cell, and has no strict mode. Every such file is now checked first. A quote that is never closed is refused with its row.
So is a cell of several lines whose closing quote is followed by more text, since that quote opens a later row's cell. Spreadsheets do save cells of several lines, so a well-formed one is read, with a note that names its rows.

The test is `a_file_that_is_unclear_is_refused_with_the_cause_and_the_row`.
