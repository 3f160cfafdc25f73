# Bug 1043: a failed checkpoint at an urgent report's ack renumbered the vehicle

Status: fixed. Found by a tester of vehicles, by reading.

The vehicle erased a saved urgent report even if the ordinary outbox had failed to store the new position. After a power cut nothing accounted for the group's position, so it was renumbered, and saved reports twice.

It now keeps the urgent report, stops sending, and tries the checkpoint again at its next welcome. If that fails too it goes on, since a dead flash must not stop urgent reports, and a power cut can then still repeat some.

The test is `every_report_that_was_taken_is_saved_once_through_losses_and_power_cuts`, in which one chip may lose power a moment before the other. It has two payloads, with holding, packing and ages.
