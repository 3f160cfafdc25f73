# Bug 1420: a roll that waited for a server left its folder unusable

Status: fixed, with bug 1427. Found by a tester of bug 1133's fix.

`root roll` changed the folder, and only then waited for a silent server. Meanwhile `credential revoke`, `enroll` and `rekey --fresh` were refused there. It now also waits before it changes anything.

Bug 1427 was an exception in the same fix. Given any `--without`, the roll no longer waited for servers that a provisioner had added, lest a thief list new ones for ever. A range of ids does that job, so the exception is gone.

The tests are `waiting_roll_blocks_revocations.py` and `roll_without_one_server_skips_another.py`.
