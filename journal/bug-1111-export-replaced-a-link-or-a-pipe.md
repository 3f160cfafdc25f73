# Bug 1111: `export` replaced a symbolic link or a named pipe

Status: fixed. Found by a tester of readers' clients.

The finished file was renamed over whatever had its name. `AtomicFile::of` now follows links, and refuses what is not a regular file. That also covers cursor files and `--out`.
The test is `a_link_is_followed_and_a_pipe_is_refused`.
