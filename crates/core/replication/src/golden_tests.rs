//! What the last release stored, or sends to its peers, still means the same.

use crate::{
    Checkpointed, HardState,
    command::{Kind, OnDisk},
    membership::Membership,
    message::{Body, Header},
};

#[test]
fn logs_and_messages_keep_their_formats() {
    golden::check::<HardState>("hard-state");
    golden::check::<Checkpointed>("checkpointed");
    golden::check::<(Kind, OnDisk, Membership)>("commands");
    golden::check::<(Header, Body)>("message");
}
