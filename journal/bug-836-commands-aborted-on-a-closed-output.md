# Bug 836: commands aborted if their output was closed

Status: fixed. Found by a tester of odd input.

After `| head -1`, or on a full disk, `println!` panicked. `enroll` then died after it had taken the name, and before it had told the group.

The command line now has its own printing macros, under the standard names, so no later command can miss them. They note a failure and let the command finish. A closed pipe is then no error, and any other failure gives exit 1.
To return the error at once would still have stopped `enroll` halfway. A span with a number of 20 digits panicked within `humantime`, and is now refused.

The case is `commands/commands_abort_if_their_output_is_closed.py`.
