# Bug 1293: a server waited 3 s if a write, and not the scrubber, missed a log file

Status: fixed. Found by a simulated test, after an unrelated change had shifted its events.

A server mends a damaged log at once, since after a blackout its shards may be waiting for it. But only the scrubber said that the log was damaged. If the log's engine first tried to reuse the missing file, that passed for a failing disk.
A write that finds no such file in the log's folder now counts as damage too. The test is `a_server_that_finds_damage_in_its_log_mends_it_at_once`, which now runs on eight seeds.
