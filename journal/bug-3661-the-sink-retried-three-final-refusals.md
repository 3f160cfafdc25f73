# Bug 3661: the Kafka sink retried three final refusals for ever

Status: fixed. A tester found it, by giving the helper 32 pairs of a request and an error code from librdkafka's mock cluster.

The guide says that the sink exits 1 if a right or a setting is wrong. It went on trying, and named the error each time, at a missing right to its group, at records that a topic's validation refuses, and at a topic whose format is too old for transactions.
Each now ends it, with what to mend. `answers/sink_retries_a_wrong_password_or_right.py` shows those, and a wrong password, which already ended it but had no test.

It still retries at an invalid timestamp, since a clock may be put right, and at an API version that a broker lacks, since brokers are upgraded one at a time. It names both.
