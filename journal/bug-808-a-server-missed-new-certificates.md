# Bug 808: a server that missed its peers' new certificates never rejoined

Status: fixed. Found by a tester of operators' commands.

Its saved directory named the one key that each peer could have. So it refused them all, and none could tell it the news.

Between servers, a certificate now counts if the root issued it with a later serial than the record's. The root that issued it must still be in force, and a provisioner's word for a serial is not taken. The API's rule is unchanged.

`access/server_misses_new_certificates.py` shows it.
