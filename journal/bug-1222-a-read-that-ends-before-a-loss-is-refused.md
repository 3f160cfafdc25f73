# Bug 1222: a query that ends just before a loss is refused

Status: fixed, on group version 3. Found by the recorder, once its judge asked whether each refusal after a restore was needed.

A query by date had every report of its dates, and was refused because the van's next report was lost. No answer was wrong, and `--skip-lost` gave the reports.

**Cause.** The API learns that a span has ended by reading the first report beyond it.

**Fix.** When that read is refused, the API searches again from just after the last report that it can read. Each shard on the way says whether it has given up any of those positions, and a child hands its answer on to its parent.
If none has, the lost report is beyond the span, and the answer ends there. The flag is a hint, so a server of an earlier release never sets it.

To stop whenever the refusal's dates are beyond the span would be simpler. But of several lost parts, nothing says which had that report, so that could turn a refusal into a short answer.

**Test.** `sources/read_that_ends_before_a_loss.py`, which also asks for spans that must still be refused, before and after a split.
