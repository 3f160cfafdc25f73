# Bug 842: the bridge acknowledged messages into a deleted `--rejects` file

Status: fixed. Found by a tester of gateways.

The bridge kept the file open from its start, so after a rotation it wrote where nobody could read. It now opens the path for each batch that has rejects, and writes again if the path names another file after the sync.
That costs a sync of the folder. The test is `a_message_is_set_aside_where_an_operator_can_read_it_after_the_file_is_deleted`.
