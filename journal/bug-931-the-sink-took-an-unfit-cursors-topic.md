# Bug 931: the sink took a cursors' topic with one partition, and delivered one lane

Status: fixed. Found by a tester.

The sink checked only the replicas of a topic that existed, and the other lanes took their missing partitions for an outage. It now checks the partitions, and `cleanup.policy` if it has the right to ask.
The test is `sink_takes_an_unfit_cursors_topic.py`.
