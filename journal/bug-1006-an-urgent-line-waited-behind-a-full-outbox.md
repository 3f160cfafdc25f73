# Bug 1006: `send --urgent` waited behind a full outbox

Status: a limit beyond 20,000 lines, and otherwise fixed. Found by a tester of clients.

`send` took its lines strictly in order. Once the outbox was full, one ordinary line kept every later urgent one from its own outbox.

It now reads up to 20,000 lines ahead while the outbox is full, and takes the urgent ones among them. If it then fails, it says how many it took out of turn. The bound keeps its memory under about 40 MB.
Some bound there must be: a pipe is read in order, so to reach an urgent line `send` has to keep or drop every line before it.
The test is `an_urgent_line_does_not_wait_behind_lines_that_a_full_outbox_cannot_take`.

The bound has `known_issue_1006_nor_does_it_wait_behind_any_number_of_them`, which is expected to fail.
