# Bug 1112: `enroll --csv` enrols rows that are no vehicles

Status: fixed, but for [a limit](../docs/limits.md#files). Found by a tester of readers' clients.

Under a title row that begins `Name:`, it enrols the wrong column. It also enrols the repeated header of two joined files, and a `Total` row. It exits 0, and names are for life.

The first row with a cell like `name` was taken for the header. A sheet is now refused if a later row has such a cell in another column. At first only 20 rows were searched, which a tester found (bug 1425).
`enroll --csv` also refuses the names `name`, `total`, `totals`, `subtotal` and `sum`. They are valid, so such a vehicle is enrolled by itself. Totals in other languages still pass.

The case is `testing/reproductions/commands/title_or_repeated_header_is_enrolled.py`. With `total` it is expected to fail: any word may be a name.
