# Bug 406: a spreadsheet's CSV was refused

Status: fixed.

`enroll --csv` refused semicolons, a capital in a heading, and any column that it did not know.

The header now says how to read the file (`cli/src/spreadsheet.rs`). It is the first row that has the column `name` under one of four separators. Counting separators in the rows was rejected, since a depot's name may contain commas.

Refusing unknown columns had one merit: a misspelt `home` could not send a fleet to the wrong site for life. So headings are matched without case, spaces or punctuation, and a note names each column that was not read.

The test is `answers/csv_from_a_spreadsheet.py`.
