# Bug 930: a sink that was replaced came back, and stopped its successor

Status: fixed. Found by a tester of readers.

A helper that loses its brokers is started again, and every start took the lane over. So a sink that was replaced while it was cut off never learnt of that.
The record that takes a lane now has the sink's id. A sink that has had a lane reads those records before it takes it again, and stops if another's follows its own.
Its own may have been compacted away, or lost by the broker. The ids begin with the time at which the sink started, which tells those two apart.
A successor that starts in the moment between that read and the takeover is still fenced, and says so. The test is `replaced_sink_comes_back_and_stops_its_successor.py`.
