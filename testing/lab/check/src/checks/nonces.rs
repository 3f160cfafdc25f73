//! No key and nonce pair is ever used twice for server-sent packets.
//!
//! The protocol keeps this promise by never repeating a nonce under *any* key, and that is what is checked.
//! It is stricter, it needs no key, and it catches a counter that restarts at zero with its first datagram.
//! A repeat under the same key would wait for the same vehicle to draw the same count again by luck.
//!
//! A salt would hide a range that was granted twice, so each range's counts must also be one run, with none repeated.
//! A second process would begin a run of its own, at a random count. A welcome has no range: its bytes are
//! random, and among 25 million, two are likely to begin alike.

use std::sync::Mutex;

use rayon::prelude::*;
use wire::{AckNonce, SessionId};
use workload::Vehicle;

use super::{Check, Findings, finding::Victim};
use crate::{
    context::RunContext,
    history::History,
    record::{Attack, Datagram, Item, Mail, Nonce, Note, Seal, Seen, Time},
};

/// Every sealed datagram, in a pile that its nonce's range chooses, so that the piles can be
/// searched side by side.
pub(super) struct Sealed {
    /// Those of acks, and then as many of welcomes. Each is in pieces, one from each part of the record.
    piles: Vec<Vec<Vec<Use>>>,
    sessions: Vec<(Vehicle, SessionId)>,
}

/// Kept small: a run has up to 500 million.
#[derive(Clone, Copy)]
#[repr(Rust, packed(2))]
struct Use {
    nonce: Nonce,
    digest: [u8; 4],
    at: Time,
    vehicle: Vehicle,
}

const PILES: usize = 256;
const ATTACKER: Vehicle = Vehicle::MAX;
/// A nonce is a range, a counter and a salt.
const RANGE_BYTES: usize = 6;
const SALT_FROM: usize = 9;
/// More acks than a server has under way, so more than can go unseen in a row.
const MAX_UNSEEN: u32 = 1 << 18;

impl Default for Sealed {
    fn default() -> Self {
        Self {
            piles: vec![vec![Vec::new()]; 2 * PILES],
            sessions: Vec::new(),
        }
    }
}

impl Sealed {
    pub(super) fn vehicle(&mut self, history: &History) {
        self.sessions.push((history.vehicle, history.session));
        for item in history.seen {
            if let Seen::Reply(datagram, _) | Seen::ReplayAnswered { datagram, .. } = &item.what {
                self.add(item.at, history.vehicle, datagram);
            }
        }
    }

    pub(super) fn attacker(&mut self, attacks: &[Item<Attack>]) {
        for item in attacks {
            if let Attack::Answered(datagram) = &item.what {
                self.add(item.at, ATTACKER, datagram);
            }
        }
    }

    /// Those vehicles are not the fleet's, so a failure names none.
    pub(super) fn replies_to_inboxes(&mut self, notes: &[Note]) {
        for note in notes {
            if let Note::Mail {
                at,
                what: Mail::Replied { datagram, .. },
                ..
            } = note
            {
                self.add(*at, ATTACKER, datagram);
            }
        }
    }

    fn add(&mut self, at: Time, vehicle: Vehicle, datagram: &Datagram) {
        let (nonce @ [_, prefix, _, _, _, grant, ..], first_pile) = match datagram.seal {
            Seal::None => return,
            Seal::Ack(nonce) => (nonce, 0),
            Seal::Welcome(nonce) => (nonce, PILES),
        };
        self.piles[first_pile + usize::from(prefix ^ grant.reverse_bits())][0].push(Use {
            nonce,
            digest: datagram.digest,
            at,
            vehicle,
        });
    }

    /// Gives back the room that its piles have grown to spare.
    pub(super) fn trim(&mut self) {
        self.piles
            .iter_mut()
            .flatten()
            .for_each(|piece| *piece = piece.to_vec());
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.sessions.extend(other.sessions);
        self.piles
            .iter_mut()
            .zip(other.piles)
            .for_each(|(ours, theirs)| ours.extend(theirs));
    }

    pub(super) fn conclude(mut self, context: &RunContext, findings: &mut Findings) {
        self.sessions.par_sort_unstable();
        let findings = Mutex::new(findings);
        self.piles
            .into_par_iter()
            .enumerate()
            .for_each(|(nth, pieces)| {
                let mut pile = Vec::with_capacity(pieces.iter().map(Vec::len).sum());
                pieces.into_iter().for_each(|piece| pile.extend(piece));
                pile.par_sort_unstable_by_key(|used| {
                    (as_number(used.nonce), used.at, used.vehicle)
                });
                let mut found = search(context, &self.sessions, &pile);
                if nth < PILES {
                    check_ranges(&pile, &mut found);
                }
                findings
                    .lock()
                    .expect("no search has panicked")
                    .merge(found);
            });
    }
}

/// In the same order as its bytes, and quicker to compare.
fn as_number(nonce: Nonce) -> u128 {
    let mut bytes = [0; 16];
    bytes[..nonce.len()].copy_from_slice(&nonce);
    u128::from_be_bytes(bytes)
}

/// Two nonces among these sorted uses of one range that the same process cannot have made.
fn of_two_processes(uses: &[Use]) -> Option<[Nonce; 2]> {
    let step = |[from, to]: &[Nonce; 2]| {
        let count = |nonce: &Nonce| {
            let bytes = nonce[RANGE_BYTES..SALT_FROM].iter();
            bytes.fold(0, |count, byte| count << 8 | u32::from(*byte))
        };
        count(to).wrapping_sub(count(from)) % AckNonce::COUNTERS
    };
    let nonces = uses.iter().map(|it| it.nonce);
    let mut neighbours = nonces
        .clone()
        .zip(nonces.cycle().skip(1))
        .map(<[_; 2]>::from);
    let mut ends = neighbours.clone().filter(|pair| step(pair) > MAX_UNSEEN);
    neighbours
        .find(|pair| step(pair) == 0 && pair[0] != pair[1])
        .or_else(|| Some([ends.next()?[0], ends.next()?[0]]))
}

fn check_ranges(pile: &[Use], findings: &mut Findings) {
    for uses in pile.chunk_by(|a, b| a.nonce[..RANGE_BYTES] == b.nonce[..RANGE_BYTES]) {
        if let Some(nonces) = of_two_processes(uses) {
            let [first, other] = nonces.map(hex::encode);
            findings.fail(
                Check::Nonces,
                Victim(None),
                format!("the range of nonces {first} and {other} was granted twice"),
            );
        }
    }
}

fn search(context: &RunContext, sessions: &[(Vehicle, SessionId)], pile: &[Use]) -> Findings {
    let mut findings = Findings::default();
    for uses in pile.chunk_by(|a, b| a.nonce == b.nonce) {
        findings.examined(Check::Nonces, 1);
        let first = &uses[0];
        let Some(second) = uses.iter().find(|other| other.digest != first.digest) else {
            continue;
        };
        let describe = |&Use { at, vehicle, .. }: &Use| match vehicle {
            ATTACKER => format!("to an attacker at {}", context.clock(at)),
            _ => format!("to vehicle {vehicle} at {}", context.clock(at)),
        };
        let (nonce, first_use, second_use) =
            (hex::encode(first.nonce), describe(first), describe(second));
        let victim = sessions.binary_search_by_key(&{ second.vehicle }, |&(vehicle, _)| vehicle);
        findings.fail(
            Check::Nonces,
            Victim(victim.ok().map(|index| sessions[index])),
            format!("nonce {nonce} sealed one datagram {first_use}, and another {second_use}"),
        );
    }
    findings
}
