# Bug 1112: `enroll --csv` enrols rows that are no vehicles

Status: open. Found by a tester of readers' clients.

Under a title row that begins `Name:`, it enrols the wrong column. It also enrols the repeated header of two joined files, and a `Total` row. It exits 0, and names are for life.

By reading, `cli/src/spreadsheet.rs` takes the first row with a cell like `name` for the header. It could refuse a later row that has one too. `Total` is a valid name, so that part may have no fix. None has been tried.

The open case is `testing/reproductions/commands/title_or_repeated_header_is_enrolled.py`.
