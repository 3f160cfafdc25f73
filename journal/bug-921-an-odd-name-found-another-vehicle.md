# Bug 921: the Rust client found `van-7` for `van-7#2`

Status: fixed. Found by a tester of readers.

`find`, `look_up` and `block_name` put any text in a URL's path. They now check that it is a name: the first two give `None` if not, and the third is refused as the server would refuse it.
Escaping is not enough, since a URL's parser resolves `..` even when it is escaped. No other call puts text in a path. The test is `text_that_is_no_name_finds_and_blocks_no_vehicle`.
