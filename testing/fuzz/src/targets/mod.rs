//! The targets. Each must not panic on any input, and some assert more.
//!
//! A tag or a checksum would turn away nearly every input before its parser saw it. So where there is
//! one, a target supplies a true one.

mod addresses;
mod commands;
mod datagrams;
mod disks;
mod peers;
mod segments;
mod texts;

use std::{collections::BTreeMap, fs, path::PathBuf};

use tempfile::TempDir;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Valid inputs, made by the code that writes the format.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const ALL: &[Target] = &[
    datagrams::DATAGRAM,
    datagrams::PACKET_BODY,
    datagrams::ACK_BODY,
    datagrams::DATAGRAM_TO_GROUP,
    datagrams::PACKET_TO_GROUP,
    datagrams::REPLIES_TO_VEHICLE,
    datagrams::PROXY,
    addresses::LIST_TO_VEHICLE,
    addresses::SIGNED_LIST,
    commands::ENVELOPE,
    commands::REPLIES_TO_INBOX,
    commands::TO_MAILBOX,
    peers::MESH_FRAMING,
    peers::FRAME,
    peers::FORWARDED,
    peers::REPLICATION,
    peers::LOG_ENTRY,
    peers::CHECKPOINT,
    disks::COPY_REQUEST,
    disks::COPY_REPLY,
    disks::CHECKSUMMED_FILES,
    disks::WRITE_AHEAD_LOG,
    disks::OUTBOX,
    segments::DAMAGED_SEGMENT,
    segments::SEGMENT_INDEX,
    texts::ROUTER_CONTROL,
    texts::CONFIG,
    texts::JSON,
    texts::WORKLOAD,
    texts::RECORD,
];

fn scratch() -> TempDir {
    tempfile::tempdir().unwrap()
}

fn write_in(folder: &TempDir, name: &str, bytes: &[u8]) -> PathBuf {
    let path = folder.path().join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, bytes).unwrap();
    path
}

/// A transcript has thousands of near copies. One of each length covers its kinds.
fn one_of_each_length(inputs: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<Vec<u8>> {
    let by_length = inputs
        .into_iter()
        .map(|input| (input.as_ref().len(), input.as_ref().to_vec()));
    BTreeMap::from_iter(by_length).into_values().collect()
}

/// Several pieces as one input, each after its length.
fn join(pieces: &[&[u8]]) -> Vec<u8> {
    pieces
        .iter()
        .flat_map(|piece| [&(piece.len() as u16).to_le_bytes(), *piece].concat())
        .collect()
}

fn split(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = input.split_first_chunk()?;
        let piece;
        (piece, input) = rest.split_at(rest.len().min(u16::from_le_bytes(*length).into()));
        Some(piece)
    })
}
