# Bug 95: the cure for a stolen server left the thief its key to the store

Status: fixed. Found by the review of 7bb62ac.

Someone who followed "A stolen server" to the letter left the thief able to read, change and delete the whole archive. Only the threat model mentioned that key.

The key is the store's to end, and the group never sends it anywhere, so no command can do this. Servers already read `archive.env` again after a failure, and `archive set` already checks each of them.
What was missing was the step.

The guide now has it, with its check, and `rekey --fresh` and `recover`, one of which ends every cure, say to take it.

`stolen_server_keeps_the_store.py` follows it against a store that checks keys. The check finds a server that was forgotten, and the group goes on under the new key with no restart.
