# Bug 4226: after a change of `--topic`, a cancelled command stayed on offer

Status: fixed for a bridge that keeps its `--rejects`. It is open for a standby. Found by a tester of clients and connectors.

**How it showed.** A command was cancelled by force while the bridge was stopped to change its `--topic`. The new bridge never emptied the van's topic.

**Cause.** The file of published commands was named after the journal, and so after the reports' queue.

**Fix.** It is named for the gateway and `--commands`, so `--topic`, `--client-id` and the spelling of `--broker` no longer matter. The file of 0.4.0 is renamed at the first start. With `--journal` its name never changed.

**What is left.** A bridge that lacks the file, such as a standby, still empties only the topics that it has published to. The feed gives it the session, but a gateway may not ask for a session's name.
To read the topics back would need a right that deployed access lists do not give. The guide says to take the file along.

**Test.** `gateways/bridge_with_a_new_topic_leaves_a_cancelled_command.py`. With `standby` it is expected to fail.
