# Bug 1109: the sink and `feed --follow` exited on an object that was briefly missing

Status: fixed. Found by a tester of readers' clients.

A missing object is not among the refusals that clients retry. But it is always either put back or given up, so followers now say so and ask again every 10 s.
The test is `sink_exits_on_an_object_that_is_briefly_missing.py`.
