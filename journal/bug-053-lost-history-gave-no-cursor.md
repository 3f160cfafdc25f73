# Bug 53: the feed's refusal carried no cursor that a call would take

Status: fixed. Found by the review of 7bb62ac.

A reader over HTTPS that met lost history could not get past it, though the guide said that the refusal carried a cursor.

`resume` was written as the server's own structure.

It is now the cursor's text. That changes the JSON of the refusal `Lost`.

`lost_history_gives_no_cursor.py` shows it.
