//! Performs one worker's share of `replay` and `junk` events.
//!
//! Attackers live beside the vehicles that they overhear, so that a copy really races its original. They
//! choose their servers, so they bypass the router, and write its PROXY header themselves.

mod injector;
mod run;

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use check::record::{AttackKind, Seen, Time, Writer};
use rand::{
    Rng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use udp::{BATCH, Incoming};
use wire::{Initiator, MAX_DATAGRAM_BYTES, RootKey, Secret, SessionId, SignedHandshakeKey};
use workload::Vehicle;

use self::{injector::Injector, run::AttackRun};
use crate::{Remote, decoder::AckKey, draws::Stream, world::World};

const MAX_JUNK_BYTES: usize = 1400;
/// Hellos are made beforehand and reused, since making one costs as much as refusing it.
const STRANGERS: usize = 2048;

pub struct Attackers<'a> {
    remote: Remote,
    /// In the order in which they start to listen.
    upcoming: VecDeque<AttackRun<'a>>,
    active: Vec<AttackRun<'a>>,
    strangers: Vec<Vec<u8>>,
    injector: Injector,
    chance: SmallRng,
}

/// A vehicle's datagram, and the means to read what a server says to a copy of it.
pub struct Overheard {
    vehicle: Vehicle,
    /// `None` if it was before time 0.
    sent: Option<Duration>,
    bytes: Vec<u8>,
    ack_key: Option<AckKey>,
}

impl<'a> Attackers<'a> {
    pub fn new(
        world: &World<'a>,
        worker: u32,
        handshake_key: Option<SignedHandshakeKey>,
    ) -> io::Result<Self> {
        let mut chance = Stream::Attacks.rng(world.workload, world.lane(worker).into());
        let upcoming = AttackRun::plan(world, worker, &mut chance);
        let has_strangers = upcoming
            .iter()
            .any(|attack| attack.kind == AttackKind::Stranger);
        let strangers = match handshake_key.filter(|_| has_strangers) {
            Some(key) => (0..STRANGERS).map(|_| strangers_hello(key)).collect(),
            None => Vec::new(),
        };
        let injector = Injector::new(world, worker)?;
        Ok(Self {
            remote: world.remote.clone(),
            upcoming,
            active: Vec::new(),
            strangers,
            injector,
            chance,
        })
    }

    /// `elapsed` is the workload's time, if it has begun.
    pub fn overhear(
        &mut self,
        elapsed: Option<Duration>,
        vehicle: Vehicle,
        bytes: &[u8],
        ack_key: Option<&AckKey>,
    ) {
        let mut overheard = None;
        for attack in self
            .active
            .iter_mut()
            .filter(|attack| attack.listens_to(vehicle))
        {
            let copy = || {
                Arc::new(Overheard {
                    vehicle,
                    sent: elapsed,
                    bytes: bytes.to_vec(),
                    ack_key: ack_key.cloned(),
                })
            };
            attack.overhear(overheard.get_or_insert_with(copy).clone());
        }
    }

    /// Sends a batch of what is due and records a batch of answers. Returns the size of the larger.
    pub fn turn(
        &mut self,
        elapsed: Option<Duration>,
        incoming: &mut Incoming,
        record: &mut Writer,
    ) -> io::Result<usize> {
        while let Some(attack) = self
            .upcoming
            .pop_front_if(|next| next.listens_from() <= elapsed.unwrap_or_default())
        {
            self.active.push(attack);
        }
        let Some(elapsed) = elapsed else { return Ok(0) };
        let mut largest = 0;
        for index in 0..self.active.len() {
            let shots = (0..BATCH).map_while(|_| {
                let overheard = self.active[index].next_shot(elapsed)?;
                self.inject(index, overheard, record);
                Some(())
            });
            largest = largest.max(shots.count());
        }
        self.active.retain(|attack| !attack.is_over());
        Ok(largest.max(self.injector.exchange(incoming, record)?))
    }

    fn inject(&mut self, index: usize, overheard: Option<Arc<Overheard>>, record: &mut Writer) {
        let Self {
            active,
            strangers,
            injector,
            chance,
            remote,
            ..
        } = self;
        let attack = &mut active[index];
        let (kind, copies) = (attack.kind, attack.copies);
        let mut junk = Vec::new();
        let bytes = match (kind, &overheard) {
            (AttackKind::Replay, Some(overheard)) => &overheard.bytes,
            (AttackKind::Mutated, Some(overheard)) => {
                junk = mutate(&overheard.bytes, chance);
                &junk
            }
            (AttackKind::Random, _) => {
                junk.resize(chance.random_range(0..=MAX_JUNK_BYTES), 0);
                chance.fill(&mut junk[..]);
                &junk
            }
            (AttackKind::Stranger, _) => strangers
                .choose(chance)
                .expect("they were made for this attack"),
            // None of its vehicles has sent anything yet.
            (AttackKind::Replay | AttackKind::Mutated, None) => return,
        };
        if let (
            AttackKind::Replay,
            Some(Overheard {
                vehicle,
                ack_key: Some(key),
                ..
            }),
        ) = (kind, overheard.as_deref())
        {
            record.vehicle(Time::now(), *vehicle, &Seen::Replayed(key.name));
        }
        let (shuffled, _) = attack.targets(remote).partial_shuffle(chance, copies);
        for &server in shuffled.iter().cycle().take(copies) {
            injector.inject(server, kind, bytes, overheard.clone(), record);
        }
    }
}

fn mutate(datagram: &[u8], chance: &mut SmallRng) -> Vec<u8> {
    let (mut mutant, at) = (datagram.to_vec(), chance.random_range(0..datagram.len()));
    if chance.random() {
        mutant.truncate(at);
    } else {
        mutant[at] ^= 1 << chance.random_range(0..8);
    }
    mutant
}

/// Sealed to the group's real handshake key, so that a server does all the work before it finds the
/// certificate to be from another root.
fn strangers_hello(handshake_key: SignedHandshakeKey) -> Vec<u8> {
    let rng = &mut rand::rng();
    let credentials = RootKey::from_seed(&rng.random()).enroll(
        SessionId(rng.random()),
        Secret::random(rng),
        handshake_key,
    );
    let initiator = Initiator::new(&credentials, &handshake_key, Secret::random(rng))
        .expect("a group's key is sound");
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    let length = initiator.hello.write(&mut buffer);
    buffer[..length].to_vec()
}
