# Bug 1102: commands gave up in a site that was cut off

Status: fixed. Found by a tester of readers' clients.

Each server that is cut off takes 4 s to refuse a call, and a command tries for 10 s. So it asked only the first three of the list, which share a site.
After a refusal from a server that says it is cut off, the command now probes all, and goes on with one that is in touch. It still calls the first, since some commands are meant for such a server.
The test is `readers_give_up_in_a_site_that_is_cut_off.py`.
