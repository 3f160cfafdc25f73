# Bug 4055: the Python vehicle never asked for its command

Status: fixed. Found by a tester of suspected bugs, from a lead of the tester of vehicles.

With a report each second and a round trip of 1.2 s, it saved 60 reports and never fetched the command that its acks told of. It sends one packet at a time, and asked only while no report was due.

A request now has the next turn after each ack that erases reports, unless an urgent one waits. So a backlog goes at half speed for the few packets that a command takes.

The test is `test_a_command_is_asked_for_though_a_report_is_always_due`.
