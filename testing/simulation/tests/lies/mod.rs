//! The real messages of a busy group, with their fields changed, followed through to their use.
//!
//! A stolen server may lie, so no promise is checked. But no server may panic or overflow, and each run must end.
//! Raft's messages and directories have tests of their own. `FIRST=1000 SEEDS=500` runs other seeds, and
//! `KINDS=Sessions,Transfer` forges only the messages whose variants have those names.

mod copies;
mod fields;

use std::{cell::Cell, collections::BTreeMap, num::NonZeroU64, rc::Rc, thread, time::Duration};

use bytes::Bytes;
use directory::{Archive, Redundancy, ServerId, SiteId};
use keys::{GroupTime, WallTime};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use server::{Cursor, KeyRecord, Query, Request, Start};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

use self::fields::{Field, Value};

const SEEDS: u64 = 8;
const VEHICLES: usize = 12;
const ROUNDS: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(120);
/// The kind of a frame's section.
const MESSAGE: u8 = 1;

type Forged = Vec<(ServerId, ServerId, Bytes)>;

/// A frame is a version, a header, and sections of `kind | length | body`.
fn frame_of(version: u8, header: &Field, message: &Field) -> Bytes {
    let (mut frame, mut body) = (vec![version], Vec::new());
    header.write(&mut frame);
    message.write(&mut body);
    frame.push(MESSAGE);
    frame.extend((body.len() as u32).to_le_bytes());
    frame.extend(body);
    frame.into()
}

struct Forger {
    rng: ChaCha8Rng,
    /// Of each kind of message, how many there have been, and whether this run forges it. A run that forged all
    /// would soon have a group that does nothing.
    kinds: BTreeMap<String, (u32, bool)>,
    only: Option<String>,
    /// A real value of each field.
    seen: BTreeMap<String, Field>,
}

impl Forger {
    /// What arrives ahead of a real frame.
    fn forge(&mut self, from: ServerId, to: ServerId, frame: &[u8]) -> Forged {
        let (header, sections) = server::forging::split(frame);
        let header = Field::of(&header, String::new());
        let mut forged = Vec::new();
        for message in sections {
            let message = Field::of(&message, String::new());
            let (kind, ways) = self.study(&message);
            let is_chosen = match &self.only {
                Some(only) => only.split(',').any(|it| kind.contains(it)),
                None => self.rng.random_bool(0.3),
            } && !kind.starts_with("Directory")
                && !kind.starts_with("Relayed");
            let (count, is_chosen) = self.kinds.entry(kind).or_insert((0, is_chosen));
            *count += 1;
            let copies = match *count {
                _ if !*is_chosen => 0,
                ..10 => self.rng.random_range(0..6),
                count => self.rng.random_ratio(10, count.min(60)).into(),
            };
            for _ in 0..copies {
                let (mut header, mut message) = (header.clone(), message.clone());
                for _ in 0..self.rng.random_range(1..4) {
                    let way = ways
                        .values()
                        .choose(&mut self.rng)
                        .unwrap()
                        .choose(&mut self.rng)
                        .unwrap();
                    self.change(&mut message, way);
                }
                if self.rng.random_ratio(1, 200) {
                    let (_, ways) = self.study(&header);
                    let way = &ways.values().choose(&mut self.rng).unwrap()[0];
                    self.change(&mut header, way);
                }
                let frame = frame_of(frame[0], &header, &message);
                let [from, to] = [from, to].map(|real| match self.rng.random_ratio(1, 10) {
                    true => ServerId(self.rng.random_range(1..=6)),
                    false => real,
                });
                forged.extend((from != to).then_some((from, to, frame)));
            }
        }
        forged
    }

    /// Its kind, and the ways to its fields by name. A field that is in a long list is then no likelier than another.
    fn study(&mut self, message: &Field) -> (String, BTreeMap<String, Vec<Vec<usize>>>) {
        let (mut kind, mut ways) = (String::new(), BTreeMap::<_, Vec<_>>::new());
        message.walk(&mut Vec::new(), &mut |field, way| {
            if let Value::Variant(_, variant) = field.value
                && [
                    "Message",
                    "RequestBody",
                    "ResponseBody",
                    "Call",
                    "Reply",
                    "Query",
                    "Answer",
                    "ReadMessage",
                    "ReadRequest",
                    "ReadReply",
                ]
                .contains(&&*field.name)
            {
                kind += variant;
            }
            if way.is_empty() {
                return;
            }
            ways.entry(field.name.clone())
                .or_default()
                .push(way.to_vec());
            if self.rng.random_ratio(1, 20) || !self.seen.contains_key(&field.name) {
                self.seen.insert(field.name.clone(), field.clone());
            }
        });
        ways.entry(String::new()).or_default().push(Vec::new());
        (kind, ways)
    }

    fn change(&mut self, message: &mut Field, way: &[usize]) {
        let Some(field) = way
            .iter()
            .try_fold(message, |it, nth| it.within.get_mut(*nth))
        else {
            return;
        };
        let is_empty =
            matches!(field.value, Value::List | Value::Optional) && field.within.is_empty();
        let is_variant = matches!(field.value, Value::Variant(..));
        if is_empty && let Some(item) = self.seen.get(&format!("{}/", field.name)) {
            field.within.push(item.clone());
            field.within[0].change(&mut self.rng);
        } else if self.rng.random_bool(if is_variant { 0.7 } else { 0.1 })
            && let Some(other) = self.seen.get(&field.name)
        {
            *field = other.clone();
        } else {
            field.change(&mut self.rng);
        }
    }
}

/// Has servers say all that they can to each other.
fn stir(world: &mut World, rng: &mut ChaCha8Rng) {
    let vehicle = rng.random_range(0..VEHICLES);
    let (session, shard) = (world.session_of(vehicle), world.shard_of(vehicle));
    let query = match rng.random_range(0..8) {
        0 => Query::Reports {
            session,
            start: Start::Last(3),
            limit: 10,
        },
        1 | 2 => Query::Reports {
            session,
            start: Start::From(0),
            limit: 100,
        },
        3 => Query::Summary {
            session,
            by_admin: true,
        },
        4 => Query::Find {
            rest_of_hash: None,
            within_shard: session.0 & ((1 << 48) - 1),
            by_admin: true,
        },
        5 => Query::Vehicles {
            cursor: shard.into(),
            latest: true,
        },
        6 => Query::Between {
            session,
            since: WallTime(1),
            until: WallTime(u64::MAX),
            after: GroupTime(0),
        },
        _ => Query::Feed {
            cursor: Cursor::new(shard, GroupTime(0)),
            max_bytes: 5000,
            names: true,
            until: None,
        },
    };
    let server = *world.servers().choose(rng).unwrap();
    world.command_once_at(server, Request::Query(query));
    let public_key = wire::Fingerprint(NonZeroU64::MAX);
    let request = match rng.random_range(0..50) {
        0..5 => Request::Status,
        5..8 => Request::Flush,
        8..11 => world.registration([vehicle], true),
        11 => Request::Compact { id: rng.random() },
        12 => Request::Rekey { id: rng.random() },
        13 | 14 => Request::Split { shard },
        15 => Request::Erase {
            session,
            below: 2,
            scope: directory::ErasureScope::All,
            mail_before: Default::default(),
        },
        16 => Request::Purge { session },
        17 => Request::Retain {
            age_s: Some(rng.random_range(5..1000)),
        },
        18 => Request::SetRedundancy(
            *[Redundancy::Coded, Redundancy::FiveCopies]
                .choose(rng)
                .unwrap(),
        ),
        19 if vehicle == 0 => Request::Revoke { session },
        20 => Request::SetQuota(Default::default()),
        21 => Request::SetAutosplit(Default::default()),
        22 => Request::Drain { id: ServerId(6) },
        23 => Request::MarkHistoryLost,
        24 | 25 => return world.inflict(Fault::Restart(server, OnDisk::Kept)),
        26 if server.0 < 3 => return world.inflict(Fault::Restart(server, OnDisk::Empty)),
        27 => return world.inflict(Fault::SlowDisk(ServerId(3), Duration::from_millis(400))),
        28 if vehicle < 2 => Request::ReplaceKey {
            session,
            public_key,
        },
        29 => Request::Reinstate(vec![KeyRecord {
            session,
            name: "van".parse().ok(),
            public_key: (vehicle < 2).then_some(public_key),
            key_serial: 0,
            revoked: false,
            replacements: Vec::new(),
        }]),
        30 => Request::CheckNames(vec![(session, "van".parse().unwrap())]),
        31 => Request::BlockName { within_prefix: 77 },
        32 => Request::CancelDrain { id: ServerId(6) },
        33 => Request::AddRoot { site: SiteId(2) },
        34 => Request::Split {
            shard: world.shard_of(1),
        },
        _ => return,
    };
    world.command_once_at(server, request);
}

fn busy_group(seed: u64) -> World {
    let shape = Shape {
        flush_bytes: 4 << 10,
        turn: Duration::from_millis(10),
        rekey_period: Duration::from_secs(12),
        periods_ms: &[200, 600],
        ..Shape::calm(3, 2, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    (world.is_reporting, world.is_reading) = (true, false);
    if seed % 2 == 1 {
        world.set_archive(Archive::new("lake".into(), 4));
    }
    world.run_until_whole(TIMEOUT);
    world
}

fn run(seed: u64, forge: impl FnMut(ServerId, ServerId, &[u8]) -> Forged + 'static) -> World {
    let (mut world, mut rng) = (busy_group(seed), ChaCha8Rng::seed_from_u64(seed));
    world.forge_frames(forge);
    for round in 0..ROUNDS {
        if round == 10 {
            world.split(world.shard_of(0));
        }
        stir(&mut world, &mut rng);
        world.run_for(Duration::from_millis(200));
    }
    // What a server has saved must not crash it either.
    for id in world.servers() {
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }
    world.run_for(Duration::from_secs(5));
    world
}

/// Gives each seed's outcome, and fails once all have run if any crashed.
fn for_each_seed<T: Send + 'static>(run: fn(u64, Forger) -> T) -> Vec<T> {
    let [first, seeds] = [("FIRST", 0), ("SEEDS", SEEDS)]
        .map(|(name, usual)| std::env::var(name).map_or(usual, |it| it.parse().unwrap()));
    let (mut outcomes, mut crashed) = (Vec::new(), Vec::new());
    for seed in first..first + seeds {
        let thread = thread::Builder::new().name(format!("seed {seed}"));
        let forger = Forger {
            rng: ChaCha8Rng::seed_from_u64(!seed),
            kinds: BTreeMap::new(),
            seen: BTreeMap::new(),
            only: std::env::var("KINDS").ok(),
        };
        match thread.spawn(move || run(seed, forger)).unwrap().join() {
            Ok(outcome) => outcomes.push(outcome),
            Err(_) => crashed.push(seed),
        }
    }
    assert!(crashed.is_empty(), "{} seeds: {crashed:?}", crashed.len());
    outcomes
}

#[test]
fn no_message_from_a_member_crashes_a_server() {
    for_each_seed(|seed, mut forger| {
        run(seed, move |from, to, frame| forger.forge(from, to, frame));
    });
}

/// Ahead of each message that has a field of this name, sends a copy in which that is changed.
fn lie_about(name: &'static str, change: fn(&mut Value), check: fn(&mut World)) {
    let has_lied = Rc::new(Cell::new(false));
    let noted = has_lied.clone();
    let forge = move |from, to, frame: &[u8]| {
        let (header, messages) = server::forging::split(frame);
        let header = Field::of(&header, String::new());
        let forge = |message| {
            let mut message = Field::of(message, String::new());
            message.change_each(name, change).then(|| {
                noted.set(true);
                (from, to, frame_of(frame[0], &header, &message))
            })
        };
        messages.iter().filter_map(forge).collect()
    };
    // A server sends no frame to itself, as when it leads both a parent and its children.
    (0..3).for_each(|seed| check(&mut run(seed, forge.clone())));
    assert!(has_lied.get(), "no message had {name}");
}

fn greatest(value: &mut Value) {
    *value = Value::Number(u64::MAX, u64::MAX);
}

#[test]
fn a_permit_that_never_ends_crashes_no_caller() {
    lie_about("Permit.until.secs", greatest, |_| {});
}

#[test]
fn a_page_of_sessions_from_the_end_of_time_crashes_no_child() {
    lie_about("Handover.time", greatest, |_| {});
}

#[test]
fn a_session_that_has_used_every_number_crashes_no_child() {
    lie_about(
        "SessionPage.rows",
        |rows| {
            if let Value::Bytes(rows) = rows
                && let Some(count) = rows.get_mut(8..16)
            {
                count.fill(0xff);
            }
        },
        |_| {},
    );
}

/// A leader would keep a check-in and an inventory of any size for each of 65,536 ids.
#[test]
fn nothing_is_kept_for_a_caller_that_is_no_member() {
    lie_about(
        "Origin.server",
        |id| *id = Value::Number(999, 0xffff),
        |world| assert!(!world.status().servers.contains_key(&ServerId(999))),
    );
}
