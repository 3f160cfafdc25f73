# Bug 390: gaps hid a lost batch

Status: fixed before any release. Found by storm 43.

A receiver learns that a batch was lost when a later one is answered, but it counted only answers that saved something. When one vehicle alone used a lane, and a frame with its
packet was lost, each retry was trimmed by that packet and met a gap. So the loss went unnoticed, and the vehicle waited for up to 10 s. Nothing was lost.

Every verdict that a leader sends in turn now counts. The storm fails without that.
