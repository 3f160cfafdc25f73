# Bug 2047: the feed of commands could not go on after a restore that lost a split

Status: fixed. Found by a tester of vehicles and commands.

The cursors named two children, and the restored group had only their parent. Every run exited 1 with "this group never gave out that cursor", though the guide says that the feed gives every command again.

On that refusal for a child, the command now goes back to the start of its root. Results that were forgotten before its old cursors do not count as missed. If it is led to the same child again, it fails as before.

`mailboxes/feed_of_commands_in_trouble.py restore` failed without the fix.
