# Bug 81: the Kafka sink's cursors had one replica

Status: fixed. Found by the review of 7bb62ac.

This was found by reading. The sink created its topic of cursors with the broker's default replication, which is 1. One lost broker would then have had every report delivered again.

The topic now gets as many replicas as that of the reports, and `min.insync.replicas=2` if those are three or more. One that exists is refused if it has fewer than the reports' and fewer than three, with advice to reassign it.

`answers/sink_cursors_have_one_copy.py` shows the refusal. The mock cluster cannot create topics, and the other broker that we test with is a single one, so creation with three replicas is untested.
