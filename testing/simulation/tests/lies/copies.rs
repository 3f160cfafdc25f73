//! The same for the copy protocol, in a group whose disks keep needing it. A changed message gets a true checksum.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use directory::{GroupVersion, PieceId, ServerId};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use server::Request;
use storage::{CopyReply, CopyRequest, FILE_FORMATS};
use wrenfield_simulation::{Damage, Fault, OnDisk, World};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Forger, busy_group,
    fields::{Field, Value},
    for_each_seed, stir,
};

const ROUNDS: usize = 150;
/// A message's length and version. Its checksum ends it.
const PREFIX_BYTES: usize = 8;

impl Forger {
    /// Returns the kind of message, if it has changed it.
    fn forge_copy(&mut self, framed: &mut Vec<u8>, is_reply: bool) -> Option<String> {
        let body = &framed[PREFIX_BYTES..];
        let format = u32::from_le_bytes(framed[4..PREFIX_BYTES].try_into().unwrap());
        let version = FILE_FORMATS.version_of(format).unwrap();
        let mut message = version.scope(|| match is_reply {
            true => Field::of(&postcard::from_bytes::<CopyReply>(body).unwrap(), "".into()),
            false => Field::of(
                &postcard::from_bytes::<CopyRequest>(body).unwrap(),
                "".into(),
            ),
        });
        let Value::Variant(_, variant) = message.value else {
            unreachable!("both are enums")
        };
        let (kind, (_, ways)) = (format!("{}::{variant}", message.name), self.study(&message));
        // Some must be true, or nothing would get as far as its next message.
        if !self.rng.random_bool(0.3) {
            return None;
        }
        if let Some(Value::Bytes(range)) = message.within.last_mut().map(|it| &mut it.value)
            && !range.is_empty()
            && self.rng.random_bool(0.7)
        {
            forge_range(range, &mut self.rng);
        } else {
            for _ in 0..self.rng.random_range(1..4) {
                let ways = ways.values().choose(&mut self.rng).unwrap();
                let way = ways.choose(&mut self.rng).unwrap();
                self.change(&mut message, way);
            }
        }
        framed.truncate(4);
        framed.extend(FILE_FORMATS.of(GroupVersion::CURRENT).to_le_bytes());
        message.write(framed);
        framed.extend(xxh3_64(&framed[4..]).to_le_bytes());
        let len = framed.len() as u32 - 4;
        framed[..4].copy_from_slice(&len.to_le_bytes());
        Some(kind)
    }
}

/// Keeps its length, since one of another is dropped at once. If it begins with a header, that keeps a true checksum.
fn forge_range(range: &mut [u8], rng: &mut ChaCha8Rng) {
    let reach = range.len().min(1 << rng.random_range(3..16));
    let (at, byte) = (
        rng.random_range(0..reach),
        *[0, 1, 0x7f, 0xff].choose(rng).unwrap(),
    );
    let run = range[at..].iter_mut().take(rng.random_range(1..10));
    run.for_each(|it| *it = byte);
    let header_bytes = match range.first_chunk() {
        Some(b"PAR1") => 160,
        Some(b"WRRS") => 128,
        _ => return,
    };
    if let Some((checked, checksum)) = range
        .get_mut(..header_bytes)
        .and_then(|it| it.split_last_chunk_mut())
    {
        *checksum = xxh3_64(checked).to_le_bytes();
    }
}

fn harm_a_disk(world: &mut World, rng: &mut ChaCha8Rng) {
    let server = ServerId(rng.random_range(1..=2));
    match rng.random_range(0..40) {
        0 => world.inflict(Fault::Restart(server, OnDisk::Empty)),
        1 => world.command_once_at(server, Request::Compact { id: rng.random() }),
        // With three headers gone, a segment can be put together only from remnants.
        2..5 => {
            let Some(&(shard, chosen)) = world.pieces_on(server).choose(rng) else {
                return;
            };
            for server in world.servers() {
                let is_hit = |(of, id): &(_, PieceId)| {
                    (*of, id.segment) == (shard, chosen.segment) && id.piece.is_part()
                };
                for (_, id) in world.pieces_on(server).into_iter().filter(is_hit) {
                    let path = format!("shards/{shard}/{}", segments::file_name(id));
                    let flip = Damage::Flip { offset: 20, bit: 0 };
                    world.inflict(Fault::DamageFile(server, path, flip));
                }
            }
        }
        _ => {}
    }
}

#[test]
fn no_message_of_the_copy_protocol_crashes_a_server() {
    let kinds = for_each_seed(|seed, mut forger| {
        let (mut world, mut rng) = (busy_group(seed), ChaCha8Rng::seed_from_u64(seed));
        let kinds = Rc::new(RefCell::new(BTreeSet::new()));
        let noted = kinds.clone();
        world.forge_copies(move |message, is_reply| {
            let kind = forger.forge_copy(message, is_reply);
            noted.borrow_mut().extend(kind);
        });
        for round in 0..ROUNDS {
            // It asks its peers whether it may give the file up.
            if round == 50 {
                let unreadable = ["control/checkpoint", "directory"][seed as usize / 2 % 2];
                world.inflict(Fault::FailReads(ServerId(3), unreadable));
                world.inflict(Fault::Restart(ServerId(3), OnDisk::Kept));
            }
            stir(&mut world, &mut rng);
            harm_a_disk(&mut world, &mut rng);
            world.run_for(Duration::from_millis(200));
        }
        for id in world.servers() {
            world.inflict(Fault::Restart(id, OnDisk::Kept));
        }
        world.run_for(Duration::from_secs(5));
        kinds.take()
    });
    let kinds = BTreeSet::from_iter(kinds.into_iter().flatten());
    for variant in ["Checkpoint", "Range", "Indexes", "DiskStates", "Remnant"] {
        for kind in [format!("Request::{variant}"), format!("Reply::{variant}")] {
            assert!(kinds.contains(&kind), "no {kind} was forged: {kinds:?}");
        }
    }
}
