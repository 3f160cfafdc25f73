# Bug 835: `up` did not resume after a demo tracker was replaced

Status: fixed. Found by a tester of operators' tools.

After `enroll demo-1 --replace`, each `up` tried to enrol that name again, and exited 1. It now leaves out of its demo fleet any name that has credentials of its own.

The case is `commands/up_does_not_resume_after_a_demo_tracker_is_replaced.py`.
