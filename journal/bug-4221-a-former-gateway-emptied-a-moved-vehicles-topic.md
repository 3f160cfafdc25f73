# Bug 4221: a van's former gateway emptied the topic of its new one

Status: fixed. Found by a tester of clients and connectors.

**How it showed.** A van moved between two gateways on one broker. The first bridge restarted, and emptied the topic on which the second had published a command. It was never published again.

**Cause.** The bridge took `not_given` for "no command", at every connection, for each vehicle in its file.

**Fix.** It now empties such a topic only if its own last command may still be there, and notes that it has once the broker has read that. So it does so at most once.
That once may still take a newer command away, since MQTT cannot empty a topic on a condition. So the check of every ten minutes now publishes each waiting command again, which trackers must allow for already.

**Test.** `gateways/former_gateway_empties_a_moved_vehicles_topic.py`. None waits for the ten minutes.
