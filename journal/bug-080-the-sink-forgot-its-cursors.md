# Bug 80: the Kafka sink forgot its cursors

Status: fixed. Found by the review of 7bb62ac.

If the broker gave no offset for the record that takes over a lane, the helper said that the lane had never committed, and the sink delivered all of it again.

The helper reads the cursors up to that record's offset, and a missing offset is negative.

It now exits, to be tried again, as after any other failure.

`answers/sink_forgets_cursors.py` shows it, against librdkafka's mock cluster. The sink has still not met Apache Kafka.
