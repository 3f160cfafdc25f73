"""The Kafka protocol lets a broker answer a repeated Produce with DUPLICATE_SEQUENCE_NUMBER, which
librdkafka reports as delivered, with no offset. If that befalls the record that takes over a lane, the
helper's mark is negative. It then says that the lane has never committed, so the sink would deliver all of
it again. The broker is librdkafka's mock cluster, so this needs the confluent-kafka package, and
WRENFIELD_KAFKA names the helper."""

import ctypes

from group import verdict
from mock_kafka import cluster, create_topic, helper, kafka

PRODUCE, DUPLICATE_SEQUENCE_NUMBER, TRY_AGAIN = 0, 46, 75
READY = 'ready ["v1-0-1234"]\n'
for topic in "reports", "reports-cursors":
    create_topic(topic, replicas=3)

helper('key value\ncommit ["v1-0-1234"]\n')
assert helper().stdout == READY, "the control failed"
kafka.rd_kafka_mock_push_request_errors(cluster, PRODUCE, ctypes.c_size_t(1), DUPLICATE_SEQUENCE_NUMBER)
done = helper()
if done.returncode == TRY_AGAIN and not done.stdout:
    done = helper()
verdict(done.stdout != READY, f'with ["v1-0-1234"] committed, the helper said {done.stdout!r}')
