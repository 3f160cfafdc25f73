# Bug 4267: after an upgrade, `send --key` refused a killed run's own input

Status: fixed. Found by a tester of the fixes. No release had it.

A run of 0.4.0 took a last line that had no ending, and was killed. It had noted only its first lines, so the repeat held that line back as [unfinished](bug-4028-a-keyed-send-saved-half-a-line.md), and called the input shorter.
A line now counts as whole if an earlier run read it or took it. A line that cannot be read is named, with the reason.

**Test.** `a_last_line_that_an_earlier_release_took_needs_no_ending`.
