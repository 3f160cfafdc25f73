# Bug 1320: the feed confirmed lines in a file that was deleted before it started

Status: fixed. Found by a tester of clients.

A shell loop held `>> FILE` open across runs, and the file was rotated away. The fix of bug 1000 took an output with no path for one that it could not see, so each later run moved its cursors and exited 0.
With `--cursors`, such a run is now refused. A file that never had a name is still accepted, since whoever holds it means to read it back. The test is `feed_confirms_into_a_deleted_file.py`.

If the file was only moved between runs, later lines go to it under its new name. A tester reported that as bug 1424. It is no bug, since the feed is given only that file, and never its earlier path.
