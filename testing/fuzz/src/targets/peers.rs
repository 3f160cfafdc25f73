//! What servers send each other. It must be safe to read, though not all of it is safe to believe.
//!
//! `simulation/tests/lies` follows these, and the copy protocol's messages, through to their use.

#[expect(dead_code)]
#[path = "../../../../crates/runtime/daemon/src/mesh/framing.rs"]
mod framing;

use std::sync::{LazyLock, Mutex};

use bytes::Bytes;
use directory::{Directory, GroupVersion};
use replication::Message;

use super::{Target, one_of_each_length};
use crate::group::{Group, REMOVED};

pub const MESH_FRAMING: Target = Target {
    name: "mesh-framing",
    // How the stream is cut into reads makes no difference.
    run: |input| {
        let Some((&piece_bytes, stream)) = input.split_first() else {
            return;
        };
        let read = |piece_bytes| {
            let (mut deframer, mut frames) = (framing::Deframer::default(), Vec::new());
            let mut push = |piece| {
                deframer
                    .push(piece, &mut |frame| frames.push(frame))
                    .is_ok()
            };
            (stream.chunks(piece_bytes).all(&mut push), frames)
        };
        assert_eq!(read(usize::from(piece_bytes) + 1), read(usize::MAX));
    },
    seeds: || {
        vec![
            [
                &[2][..],
                &framing::prefix(b"frame"),
                b"frame",
                &framing::prefix(b""),
            ]
            .concat(),
        ]
    },
};

pub const FRAME: Target = Target {
    name: "frame",
    // A server decodes a removed peer's frame like any other, but acts on none of it.
    run: |input| {
        static GROUP: LazyLock<Mutex<Group>> = LazyLock::new(|| Mutex::new(Group::start().0));
        assert!(GROUP.lock().unwrap().refuses(REMOVED, input));
    },
    seeds: || {
        // Version, an empty header, and a section with a directory: a group that agrees never sends one.
        let message = (5u8, &crate::group::FOUNDING.directory, 0u8);
        let message = GroupVersion::CURRENT.scope(|| postcard::to_stdvec(&message).unwrap());
        let directory = [
            &server::fuzzing::empty_frame()[..],
            &[1],
            &(message.len() as u32).to_le_bytes(),
            &message,
        ]
        .concat();
        assert!(!Group::start().0.refuses(directory::ServerId(1), &directory));
        one_of_each_length(Group::transcript().frames.into_iter().chain([directory]))
    },
};

pub const FORWARDED: Target = Target {
    name: "forwarded",
    run: server::fuzzing::read_forwarded,
    // A batch ends with its last report, whatever follows that in its frame.
    seeds: || {
        let to_last_report =
            |tail: Bytes| Some(tail.slice(..tail.windows(4).position(|it| it == b"east")? + 4));
        one_of_each_length(tails_of_frames().filter_map(to_last_report))
    },
};

pub const REPLICATION: Target = Target {
    name: "replication",
    run: |input| {
        let Ok(message) = Message::decode(Bytes::copy_from_slice(input)) else {
            return;
        };
        let mut again = Vec::new();
        message.encode(&mut again);
        assert_eq!(Message::decode(again.into()), Ok(message));
    },
    seeds: || {
        one_of_each_length(tails_of_frames().filter(|tail| Message::decode(tail.clone()).is_ok()))
    },
};

pub const LOG_ENTRY: Target = Target {
    name: "log-entry",
    run: |input| {
        let entry = server::decompress(&Bytes::copy_from_slice(input)).unwrap_or_default();
        server::reports_in(&entry).for_each(drop)
    },
    seeds: || one_of_each_length(Group::transcript().entries),
};

pub const CHECKPOINT: Target = Target {
    name: "checkpoint",
    run: |input| {
        server::fuzzing::read_shard_state(Bytes::copy_from_slice(input));
        GroupVersion::CURRENT.scope(|| postcard::from_bytes::<Directory>(input).ok());
    },
    seeds: || {
        one_of_each_length(
            Group::transcript()
                .checkpoints
                .into_iter()
                .map(|it| it.state),
        )
    },
};

/// Whatever ends a frame is among these, so seeds can be picked out without knowing its layout.
fn tails_of_frames() -> impl Iterator<Item = Bytes> {
    let frames = one_of_each_length(Group::transcript().frames)
        .into_iter()
        .map(Bytes::from);
    frames.flat_map(|frame| (0..frame.len()).map(move |start| frame.slice(start..)))
}
