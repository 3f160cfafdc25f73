# Bug 1365: a destroyed report repeats another, if an urgent one waits

Status: open. It is a documented limit.

No hash can be taken across the hole, so the group's last report may be the urgent one or an ordinary one. Unless the urgent report's stored end says so (bug 840), the vehicle sends both, and one is saved twice.

To believe that an urgent report with no stored end was never sent would fix it. But earlier firmware stored none, and the store may fail, and an ordinary report would then be lost. A fix needs a record that says "not sent yet".

The test, which is expected to fail, is `known_issue_1365_a_saved_report_that_decays_while_an_urgent_one_waits_repeats_no_other`.
