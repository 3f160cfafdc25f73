# Bug 843: one message stopped the bridge through every restart

Status: fixed. Found by a tester of gateways.

`rumqttc::matches` slices a topic's first byte, and so panics on `Ölwagen/reports`. It also matches no topic that begins with `$`, which sent all such messages to `--rejects` (bug 844).
The bridge now compares levels itself. A name with two sessions ended the bridge too. Such a message now goes to `--rejects`, as does one whose shard has been given up.

The tests are `any_topic_is_matched_level_by_level` and `gateways/no_message_stops_the_bridge.py`.
