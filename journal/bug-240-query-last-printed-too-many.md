# Bug 240: `query --last N` printed more than N

Status: fixed. Found by a tester of the clients.

If the reports took more than one page and the vehicle reported meanwhile, `--last 600` printed 650.

The client used the end that the first page gave only to decide whether to ask again. It now cuts each page there, as the server's stream does. The command also keeps that end when it moves to another server.

`the_newest_reports_are_no_more_than_were_asked_for_though_the_vehicle_goes_on` shows it. The move to another server has no test.
