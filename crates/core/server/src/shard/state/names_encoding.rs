//! How a checkpoint's names are written to disk and sent to peers: one a line, compressed, and without their sessions.
//!
//! A session's id is its shard's prefix and a hash of its name, so it is worked out again. The hash cannot be
//! compressed, and would take twice the room that a name like `van-104233` does. The rare name that has a later
//! choice of id says which on its line, as in `van-20624869/1`. In memory too it is kept as its line.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, de::Error};
use types::{Name, Names};
use wire::{Prefix, SessionId};

const NAMES_IN_A_BLOCK: usize = 4000;
const MAX_LINE_BYTES: usize = Name::MAX_BYTES + 2;
/// The most that a block takes in a table of [`Names`].
pub(super) const BLOCK_BYTES: usize = NAMES_IN_A_BLOCK * (MAX_LINE_BYTES + 12);
const LEVEL: i32 = 1;

/// In any order. A session keeps its first name.
pub(super) fn lines_of<'a>(names: impl Iterator<Item = (SessionId, &'a str)>) -> Names {
    let line = |(id, name): (SessionId, &'a str)| match id.choice_for(name) {
        Some(nth @ 1..) => (id, Cow::from(format!("{name}/{nth}"))),
        _ => (id, name.into()),
    };
    let lines = Vec::from_iter(names.map(line));
    lines.iter().map(|(id, line)| (*id, &**line)).collect()
}

/// A line's name, and which of its choices it has.
pub(super) fn parse(line: &str) -> (&str, usize) {
    match line.as_bytes() {
        [name @ .., b'/', nth @ b'1'..=b'3'] => (&line[..name.len()], usize::from(nth - b'0')),
        _ => (line, 0),
    }
}

/// Of lines.
pub(super) fn blocks<'a>(
    names: impl Iterator<Item = (SessionId, &'a str)>,
) -> Vec<(Prefix, Bytes)> {
    let all = Vec::from_iter(names);
    let blocks = all.chunks(NAMES_IN_A_BLOCK).map(|block| {
        let lines = String::from_iter(block.iter().flat_map(|(_, name)| [name, "\n"]));
        let compressed = zstd::bulk::compress(lines.as_bytes(), LEVEL).expect("the level is valid");
        (block[0].0.prefix(), Bytes::from(compressed))
    });
    blocks.collect()
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Names, D::Error> {
    let mut names = Names::default();
    for (prefix, block) in Vec::<(Prefix, Bytes)>::deserialize(from)? {
        let lines = zstd::bulk::decompress(&block, NAMES_IN_A_BLOCK * (MAX_LINE_BYTES + 1))
            .map_err(D::Error::custom)?;
        let lines = str::from_utf8(&lines).map_err(D::Error::custom)?.lines();
        for (nth, line) in lines.enumerate() {
            if nth == NAMES_IN_A_BLOCK {
                return Err(D::Error::custom("a block has too many names"));
            }
            let (name, choice) = parse(line);
            let id = SessionId::of_name(prefix, name).choices()[choice];
            if !Name::is_valid(name) || !names.push(id, line) {
                return Err(D::Error::custom("a name is malformed or out of order"));
            }
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(PartialEq, Deserialize)]
    struct Saved(#[serde(with = "super")] Names);

    #[test]
    fn any_number_of_names_is_read_back_and_a_numbered_one_takes_under_five_bytes() {
        for count in [0, 1, NAMES_IN_A_BLOCK, 2 * NAMES_IN_A_BLOCK + 1] {
            let names = (0..count).map(|nth| format!("van-{}", nth * 241));
            let names =
                BTreeMap::from_iter(names.map(|it| (SessionId::of_name(Prefix(3), &it), it)));
            let saved = Saved(names.iter().map(|(id, it)| (*id, &it[..])).collect());
            let encoded = postcard::to_stdvec(&blocks(saved.0.iter())).unwrap();

            assert!(encoded.len() <= 100 + 5 * count, "{}", encoded.len());
            assert!(postcard::from_bytes::<Saved>(&encoded).unwrap() == saved);
        }
    }
}
