# Bug 4501: `--repeat-endings` leaves an erased command held

Status: open. Found by a tester of the fixes to erasures. 0.4.0 has it too.

With two of five servers down, `revoke` held a command and `erase` cancelled it. Only those two survived, and the list of endings turned up after the unsafe recovery. `--repeat-endings` exited with 0 and erased the report, but the command was `held` again. That happened in 3 runs of 3, and not when the recovery had the list.

**Cause, by reading.** The recovery gives a new date to each command that it holds. `erase_mail_again` allows for that, but `late_endings::erase` makes an ordinary call, which goes by the new date. No fix has been tried.

**Test.** `histories/late_list_leaves_an_erased_held_command.py`, which is expected to fail.
