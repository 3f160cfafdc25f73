"""A sink's cursors are gone, here by a new `--cursor-topic`. It must not write every report again until it is told to."""

from erasure_rig import until
from group import Group, need, verdict
from readers_rig import Kafka

g = Group([1] * 5).found()
g.must("enroll", "van")
need(g.send("van", range(5), 1), "send")
kafka = Kafka(g)


def deliver(total, *flags):
    sink = kafka.sink("sink", *flags)
    until(lambda: sink.poll() is not None or len(kafka.records()) == total, 120, "the sink")
    sink.terminate(), sink.wait()
    return len(kafka.records()), "--begin-again" in sink.said()


runs = [deliver(5), *(deliver(10, "--cursor-topic", "new", *it) for it in ([], [], ["--begin-again"]))]
verdict(
    runs != [(5, False), (5, True), (5, True), (10, False)],
    f"each run's records, and whether it was refused: {runs}",
)
