# Bug 1043: a failed checkpoint at an urgent report's ack renumbered the vehicle

Status: fixed, in the end by [a later design](unknown-is-not-gone.md). The rest of this entry is from before that.

The vehicle erased a saved urgent report even if the ordinary outbox had failed to store the new position. After a power cut nothing accounted for the group's position, so it was renumbered, and saved reports twice.

It now keeps the urgent report, stops sending, and tries the checkpoint again at its next welcome. If that fails too it goes on, but leaves the saved report in flash with its end, which accounts for the group's position after a boot.

The urgent flash has room for one end. So if a second urgent report comes, and the ordinary flash still takes no write, the first is erased, and a power cut before that flash recovers renumbers the vehicle.
To hold the second back would close that, but a dead flash must not stop urgent reports. To erase the kept report at the welcome was tried, and lost track of a second that waited.

The test is `every_report_that_was_taken_is_saved_once_through_losses_and_power_cuts`, in which one chip may lose power a moment before the other. It has two payloads, with holding, packing and ages.
The second failure has `so_it_is_if_the_ordinary_flash_takes_no_write_from_an_urgent_reports_ack_until_a_power_cut`.

What remains has `known_issue_1043_so_it_is_if_the_ordinary_flash_takes_no_write_through_two_urgent_reports`, which is expected to fail.
