"""The brokers refuse one of the sink's settings. Its helper must exit 1 and name that setting, and not ask for another try.
A refusal that passes must still be tried again."""

import ctypes

from group import verdict
from mock_kafka import cluster, create_topic, helper, kafka

PRODUCE, INIT_PRODUCER = 0, 22
REFUSALS = [
    (INIT_PRODUCER, 50, "transaction.max.timeout.ms"),
    (PRODUCE, 76, "compression.type"),
    (PRODUCE, 10, "max.message.bytes"),
]
NOT_ENOUGH_REPLICAS = 19


def refused(request, code):
    kafka.rd_kafka_mock_push_request_errors_array(
        cluster, request, ctypes.c_size_t(1), (ctypes.c_int * 1)(code)
    )
    return helper("key value\ncommit cursors\n")


create_topic("reports", 3)
create_topic("reports-cursors", 3)
for request, code, setting in REFUSALS:
    done = refused(request, code)
    if done.returncode != 1 or setting not in done.stderr:
        verdict(True, f"at error {code} it exited {done.returncode}: {done.stderr.strip()}")
done = refused(PRODUCE, NOT_ENOUGH_REPLICAS)
verdict(
    done.returncode,
    f"each final refusal was named; at a passing one it exited {done.returncode} {done.stderr}",
)
