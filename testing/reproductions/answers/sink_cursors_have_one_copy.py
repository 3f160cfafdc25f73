"""The reports' topic has three replicas, and that of the cursors has one, which is a broker's default. So
one lost broker would have the sink deliver everything again. The control has three for both."""

from group import verdict
from mock_kafka import create_topic, helper

for topic, replicas in ("reports", 3), ("reports-cursors", 3), ("fragile", 1):
    create_topic(topic, replicas)

assert helper().stdout == "ready \n", "the control failed"
done = helper(cursors="fragile")
verdict(done.returncode != 1 or "too few replicas" not in done.stderr, f"it said: {done.stdout}{done.stderr}")
