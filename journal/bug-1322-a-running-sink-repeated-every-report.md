# Bug 1322: a running sink repeated every report once its cursors' topic was made again

Status: fixed. Found by a tester of clients.

The check of bug 929 ran only as the sink started. A helper that takes its lane again now also stops if that lane's partition is empty, since its own earlier mark should be there.
The test is `running_sink_repeats_all_after_its_cursors_topic_is_remade.py`.
