# Bug 181: a CSV file without a header enrolled nobody, and that counted as success

Status: fixed.

Found by a tester of the clients.

`enroll --csv` of a file with one name and no header said "enrolled 0 vehicles", wrote an empty file of credentials, and exited 0.

The name was taken for the header, which was checked only as each row was read, and there was no row.

The header must now have `name`, whether or not rows follow. So an empty file is refused too. A header alone still enrols nobody, with no error.

`csv_without_a_header_enrols_nobody.py` shows it.
