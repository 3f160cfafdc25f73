# Bug 933: `export` failed on a steady but narrow link

Status: fixed. Found by a tester of readers.

A page of 1 MiB had to arrive whole within the client's timeout, and each retry began again. The timeout of a feed's page now applies to each pause in its body.
Smaller pages after a timeout would also work, but would waste each page that timed out. The test is `export_fails_on_a_narrow_link.py`.
