# Bug 200: a rehearsed erasure hid the real group's

Status: fixed.

Found by a tester of the fix of [bug 182](bug-182-a-promoted-rehearsal-forgot-the-real-group.md).

A rehearsal in place erased a van. The real group then archived 20 more of its reports, erased it too, and was lost. Once the rehearsal had taken its place, no purge took those 20 out of the store, and `status` named no erasure. No reader was given them.

A shard drops a repeated erasure that one of its own includes. It took an erasure of all reports to include any from an earlier stretch. A rehearsal ranks later than the real group, but runs beside it, so its erasure meant only the reports from before its own cut.

An erasure now includes one from an earlier stretch only if that was asked for before its cut. If clocks were wrong, a shard may record an erasure that it did not need, which costs a purge.

`rehearsed_erasure_hides_the_real_one.py` shows it, and so does `an_erasure_in_a_later_stretch_includes_only_those_from_before_its_cut`.
