# Bug 407: an enroller was told to create a group

Status: fixed.

`enroll --replace` opened the authority's folder before it looked at its credentials. On an enroller's machine there is none, so it advised `wrenfield init`. It now says that a replacement needs the root key, and where to run it.

The test is `commands/enroller_is_told_to_create_a_group.py`.
