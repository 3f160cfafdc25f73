//! Random lives of a tracker with a small flash: outages that fill it, rekeys, reboots and faults.
//! Once the power, the flash and the link are sound again, it must deliver what it accepted, once.

use std::time::Duration;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use wire::{Credentials, MAX_DATAGRAM_BYTES};
use wrenfield_vehicle::{FlashOutbox, Outbox, PushError, Vehicle};

use crate::{
    chip::{Chip, Misread, Shared},
    group::Group,
};

const SECTOR_BYTES: usize = 2048;
/// Follows each report's number, so that reports can be found on the chip.
const MARKER: &[u8] = b"REPORT!!";
const CHECKPOINT_KIND: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    PowerCuts,
    Misreads,
    StuckBit,
    DecayedReports,
    DamagedCheckpoints,
}

struct Life {
    rng: ChaCha8Rng,
    group: Group,
    credentials: Credentials,
    vehicle: Vehicle<FlashOutbox<Shared>>,
    chip: Shared,
    now: Duration,
    /// Each datagram on its way, and whether it is for the group.
    network: Vec<(bool, Vec<u8>)>,
    longest_report: usize,
    pushed: u32,
    accepted: Vec<u32>,
    decayed: Vec<u32>,
    /// The faults that may still harm the chip for good.
    harms: Vec<Fault>,
}

fn number(report: &[u8]) -> u32 {
    u32::from_be_bytes(*report.first_chunk().unwrap())
}

impl Life {
    fn new(seed: u64, faults: &[Fault]) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut group = Group::new(1, Duration::from_secs(3600));
        let credentials = group.enroll();
        let sectors = rng.random_range(4..9);
        let (outbox, chip) = Chip::new(sectors, *[1, 8, 32].choose(&mut rng).unwrap()).boot();
        let times = |fault: &Fault| match fault {
            Fault::DecayedReports => 3,
            Fault::DamagedCheckpoints => 1,
            Fault::StuckBit => usize::from(sectors > 5),
            Fault::PowerCuts | Fault::Misreads => 0,
        };
        Self {
            vehicle: Vehicle::new(credentials.clone(), outbox),
            longest_report: *[40, 200, 1024].choose(&mut rng).unwrap(),
            harms: faults.iter().flat_map(|it| vec![*it; times(it)]).collect(),
            rng,
            group,
            credentials,
            chip,
            now: Duration::ZERO,
            network: Vec::new(),
            pushed: 0,
            accepted: Vec::new(),
            decayed: Vec::new(),
        }
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn has_power(&self) -> bool {
        self.chip.0.borrow().power > 1
    }

    fn round(&mut self, faults: &[Fault]) {
        if faults.contains(&Fault::PowerCuts) && self.rng.random_ratio(1, 3) {
            let most = self.one_of(&[300, 5000]);
            self.chip.0.borrow_mut().power = self.rng.random_range(1..most);
        }
        if faults.contains(&Fault::Misreads) && self.rng.random_ratio(1, 4) {
            let first = self.chip.0.borrow().reads + self.rng.random_range(0..400);
            let (most, byte) = (self.one_of(&[3, 30, 300, 3000]), self.one_of(&[0, 0xff]));
            let reads = first..first + self.rng.random_range(1..most);
            self.chip.0.borrow_mut().misread = Some(Misread::Spell(reads, byte));
        }
        let action = self.rng.random_range(0..7);
        match action {
            0 | 1 => self.push_some(),
            2 | 3 => {
                let (steps, loss) = (self.one_of(&[2, 6, 60]), self.one_of(&[0, 30]));
                self.talk(steps, loss);
            }
            4 if self.rng.random() => self.group.rekey_fresh(self.now),
            4 => self.group.rekey(self.now),
            5 => self.harm(),
            _ => {}
        }
        self.chip.0.borrow_mut().misread = None;
        if action == 6 || !self.has_power() {
            let (outbox, chip) = self.chip.copy().boot();
            (self.vehicle, self.chip) = (Vehicle::new(self.credentials.clone(), outbox), chip);
        }
        self.chip.0.borrow_mut().power = usize::MAX;
    }

    fn push_some(&mut self) {
        for _ in 0..self.one_of(&[1, 5, 300]) {
            let mut report = vec![0; self.rng.random_range(12..=self.longest_report)];
            self.rng.fill(&mut report[..]);
            self.pushed += 1;
            report[..4].copy_from_slice(&self.pushed.to_be_bytes());
            report[4..12].copy_from_slice(MARKER);
            match self.vehicle.push(&report) {
                _ if !self.has_power() => break,
                Ok(()) => self.accepted.push(self.pushed),
                Err(PushError::Full) => break,
                Err(_) => {}
            }
        }
    }

    /// A link that loses datagrams also repeats and reorders them.
    fn talk(&mut self, steps: usize, loss_percent: u32) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for _ in 0..steps {
            if self.network.is_empty() || loss_percent > 0 && self.rng.random_ratio(1, 4) {
                let Some(at) = self.vehicle.next_deadline() else {
                    return;
                };
                self.now = self.now.max(at);
            }
            while let Some(sent) = self
                .vehicle
                .poll_transmit(self.now, &mut self.rng, &mut buffer)
                && self.has_power()
            {
                self.network.push((true, buffer[..sent.len].to_vec()));
            }
            if !self.has_power() {
                return;
            }
            if self.network.is_empty() {
                continue;
            }
            let choices = if loss_percent > 0 {
                self.network.len()
            } else {
                1
            };
            let (is_for_group, datagram) = self.network.remove(self.rng.random_range(0..choices));
            if self.rng.random_ratio(loss_percent, 100) {
                continue;
            }
            if self.rng.random_ratio(loss_percent, 300) {
                self.network.push((is_for_group, datagram.clone()));
            }
            if is_for_group {
                let replies = self.group.receive(&datagram, self.now).into_iter();
                self.network.extend(replies.map(|it| (false, it.to_vec())));
            } else {
                let _ = self
                    .vehicle
                    .handle_datagram(self.now, &mut self.rng, &datagram);
            }
        }
    }

    fn harm(&mut self) {
        if self.harms.is_empty() {
            return;
        }
        let (rng, chip) = (&mut self.rng, &mut *self.chip.0.borrow_mut());
        let size = chip.bytes.len();
        match self
            .harms
            .swap_remove(rng.random_range(0..self.harms.len()))
        {
            Fault::StuckBit => chip
                .stuck
                .push((rng.random_range(0..size), 1 << rng.random_range(0..8))),
            Fault::DecayedReports => {
                let reports = (0..size).filter(|at| chip.bytes[*at..].starts_with(MARKER));
                if let Some(&at) = Vec::from_iter(reports).choose(rng) {
                    self.decayed.push(number(&chip.bytes[at - 4..]));
                    chip.bytes[at] ^= 0x5a;
                    chip.bytes[at + 1] ^= 0x5a;
                }
            }
            _ => {
                let sectors = chip.bytes.chunks_mut(SECTOR_BYTES);
                let mut mirrors = Vec::from_iter(sectors.filter(|it| it[0] == CHECKPOINT_KIND));
                if mirrors.len() > 1 {
                    let sector = mirrors.swap_remove(rng.random_range(0..mirrors.len()));
                    if rng.random() {
                        sector.fill(0);
                    }
                    (0..8).for_each(|_| sector[rng.random_range(0..SECTOR_BYTES)] &= 0x5a);
                }
            }
        }
    }

    fn broken_promise(&mut self) -> Option<&'static str> {
        self.talk(3000, 0);
        let saved = Vec::from_iter(self.group.session.saved.iter().map(|it| number(it)));
        let missing = Vec::from_iter(self.accepted.iter().filter(|it| !saved.contains(it)));
        let damage = self.vehicle.outbox().damage();
        if !self.vehicle.outbox().is_empty() {
            Some("the outbox never emptied")
        } else if !saved.is_sorted_by(|a, b| a < b) {
            Some("reports were saved twice, or out of order")
        } else if !missing.iter().all(|it| self.decayed.contains(it)) {
            Some("a sound report was lost")
        } else if missing.len() > damage.lost_reports as usize {
            Some("a loss was not made known")
        } else if damage.renumberings > 0 {
            Some("it was renumbered")
        } else {
            let is_refused = self.vehicle.push(&[1; 100]).is_err();
            is_refused.then_some("the empty outbox takes no report")
        }
    }
}

fn assert_delivers_after(faults: &[Fault]) {
    let broken = Vec::from_iter((0..1000).filter_map(|seed| {
        let mut life = Life::new(seed, faults);
        (0..40).for_each(|_| life.round(faults));
        Some((seed, life.broken_promise()?))
    }));
    assert_eq!(broken, [], "these seeds failed");
}

#[test]
fn a_tracker_delivers_after_power_cuts() {
    assert_delivers_after(&[Fault::PowerCuts]);
}

#[test]
fn a_tracker_delivers_after_spells_of_misreads() {
    assert_delivers_after(&[Fault::Misreads]);
}

#[test]
fn a_tracker_delivers_after_a_stuck_bit() {
    assert_delivers_after(&[Fault::StuckBit]);
}

#[test]
fn a_tracker_delivers_after_damage_to_a_sector_of_checkpoints() {
    assert_delivers_after(&[Fault::DamagedCheckpoints]);
}

#[test]
fn a_tracker_delivers_after_power_cuts_and_decayed_reports() {
    assert_delivers_after(&[Fault::PowerCuts, Fault::DecayedReports]);
}

#[test]
fn a_tracker_delivers_after_power_cuts_misreads_a_stuck_bit_and_decayed_reports() {
    use Fault::*;
    assert_delivers_after(&[PowerCuts, Misreads, StuckBit, DecayedReports]);
}
