# Bug 414: the Kafka sink gave up on a passing error

Status: fixed.

Brokers that have just started may say that they do not know a topic. The sink took that as final, and exited.

To retry always would hide a misspelt topic. So the answer is final only until a lane has once been ready. After that the lane waits, and never makes its cursor topic again, which would deliver every report twice.

The sink also died if whatever read its messages had gone, since `eprintln!` then panics. Its messages about outages are now dropped instead.

The test is `hosts/sink_gives_up_on_a_passing_error.py`, against librdkafka's mock brokers.
