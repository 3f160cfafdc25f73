# Bug 804: after a split, a gateway's reports waited for the control group

Status: fixed. Found by a tester of gateways.

The control group lost its quorum as a split ended. Vehicles of that shard were acknowledged, but every batch from a gateway got `try_again`.

Packets follow a closed shard's word to its children. Gateways and workshops went by the directory, and a closed shard told them nothing.
It now names its children to them too, and their handlers route by the same redirects as packets.

The redirect is sent apart from the answer. A server of the previous release would pass the whole call to both children, and take the first one's list of replacements for all. So the first batch at each server is still told to try again.

`gateways/gateway_waits_for_the_control_group_after_a_split.py` shows it.
