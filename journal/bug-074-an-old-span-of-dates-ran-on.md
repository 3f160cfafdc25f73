# Bug 74: a query for an old span of dates ran on past its end

Status: fixed. Found by the review of 7bb62ac.

Once a shard's calendar had taken 256 steps, a query for one millisecond gave a thousand reports.

The calendar, which turns dates into positions, kept 256 steps, and took the whole of the forgotten stretch for any date within it. Clocks that drift by 50 parts in a million would fill it in two weeks.

It now keeps 65,536 steps, which is ten years at that rate, and is searched by bisection. A query that begins or ends in a stretch that has been forgotten even so is refused, and told to use `export`, which goes by each report's own date. A full calendar takes 1 MiB of a replica's memory, and is in each checkpoint.

`a_span_of_dates_is_still_exact_after_five_years_of_drifting_clocks` shows it, and so does `answers/old_span_of_dates_runs_on.py`, in six minutes. `a_span_of_dates_is_exact_or_refused_once_steps_have_been_forgotten` shows the refusal, on the calendar alone.
