//! Random lives of a tracker with a small flash: outages that fill it, rekeys, reboots, urgent reports and faults.
//! Once the power, the flash and the link are sound again, it must deliver what it accepted, once.

use std::time::Duration;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use wire::{Credentials, MAX_DATAGRAM_BYTES};
use wrenfield_vehicle::{FlashOutbox, PushError, Vehicle};

use crate::{
    chip::{Chip, Misread, OWNER, Shared},
    group::Group,
};

const SECTOR_BYTES: usize = 2048;
/// Follows each report's number, so that reports can be found on the chip.
const MARKER: &[u8] = b"REPORT!!";
const CHECKPOINT_KIND: u8 = 4;
/// Set in the number of an urgent report.
const URGENT: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    PowerCuts,
    Misreads,
    /// Spells that begin and end between calls, and may last through a boot.
    Sleeps,
    /// Spells in which a chip erases, but takes no write.
    RefusedWrites,
    /// Packets that come after later ones, even after a handshake or a boot.
    Delays,
    StuckBit,
    DecayedReports,
    DamagedCheckpoints,
    /// Each chip has only four sectors.
    NoSpare,
}

struct Life {
    rng: ChaCha8Rng,
    faults: Vec<Fault>,
    group: Group,
    credentials: Credentials,
    vehicle: Vehicle<FlashOutbox<Shared>>,
    /// The ordinary outbox's, and then any urgent one's.
    chips: Vec<Shared>,
    now: Duration,
    /// Each datagram on its way, and whether it is for the group.
    network: Vec<(bool, Vec<u8>)>,
    delayed: Vec<Vec<u8>>,
    longest_report: usize,
    pushed: u32,
    accepted: Vec<u32>,
    decayed: Vec<u32>,
    /// The faults that may still harm a chip for good.
    harms: Vec<Fault>,
}

fn number(report: &[u8]) -> u32 {
    u32::from_be_bytes(*report.first_chunk().unwrap())
}

impl Life {
    fn new(seed: u64, faults: &[Fault], has_urgent: bool) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut group = Group::new(1, Duration::from_secs(3600));
        let credentials = group.enroll();
        let has_spare = [Fault::PowerCuts, Fault::Sleeps].map(|it| faults.contains(&it));
        let least = 4 + u32::from(has_spare == [true; 2]);
        let (least, sectors) = match faults.contains(&Fault::NoSpare) {
            true => (4, 4),
            false => (least, rng.random_range(least..9)),
        };
        let (outbox, chip) = Chip::new(sectors, *[1, 8, 32].choose(&mut rng).unwrap()).boot();
        let (mut vehicle, mut chips) = (Vehicle::new(credentials.clone(), outbox), vec![chip]);
        if has_urgent {
            let (outbox, chip) = Chip::new(least, 8).boot();
            vehicle.set_urgent_outbox(outbox).unwrap();
            chips.push(chip);
        }
        let times = |fault: &Fault| match fault {
            Fault::DecayedReports => 3,
            Fault::DamagedCheckpoints => 1,
            Fault::StuckBit => usize::from(sectors > 5),
            _ => 0,
        };
        Self {
            longest_report: *[40, 200, 1024].choose(&mut rng).unwrap(),
            harms: faults.iter().flat_map(|it| vec![*it; times(it)]).collect(),
            faults: faults.to_vec(),
            rng,
            group,
            credentials,
            vehicle,
            chips,
            now: Duration::ZERO,
            network: Vec::new(),
            delayed: Vec::new(),
            pushed: 0,
            accepted: Vec::new(),
            decayed: Vec::new(),
        }
    }

    fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).unwrap().clone()
    }

    fn any_chip(&mut self) -> Shared {
        self.chips.choose(&mut self.rng).unwrap().clone()
    }

    fn strikes(&mut self, fault: Fault, one_in: u32) -> bool {
        self.faults.contains(&fault) && self.rng.random_ratio(1, one_in)
    }

    fn has_power(&self) -> bool {
        self.chips.iter().all(|it| it.0.borrow().power > 1)
    }

    fn round(&mut self) {
        if self.strikes(Fault::PowerCuts, 3) {
            let most = self.one_of(&[300, 5000]);
            self.any_chip().0.borrow_mut().power = self.rng.random_range(1..most);
        }
        if self.strikes(Fault::Misreads, 4) {
            let chip = self.any_chip();
            let first = chip.0.borrow().reads + self.rng.random_range(0..400);
            let (most, byte) = (self.one_of(&[3, 30, 300, 3000]), self.one_of(&[0, 0xff]));
            let reads = first..first + self.rng.random_range(1..most);
            chip.0.borrow_mut().misread = Some(Misread::Spell(reads, byte));
        }
        if self.strikes(Fault::RefusedWrites, 4) {
            self.any_chip().0.borrow_mut().refuses_writes = true;
        }
        let action = self.rng.random_range(0..6 + 2 * self.chips.len() - 1);
        match action {
            0 | 1 => self.push_some(),
            2 | 3 | 7 => {
                let (steps, loss) = (self.one_of(&[2, 3, 6, 60]), self.one_of(&[0, 30]));
                self.talk(steps, loss);
            }
            4 if self.rng.random() => self.group.rekey_fresh(self.now),
            4 => self.group.rekey(self.now),
            5 => self.harm(),
            8 => _ = self.push(URGENT),
            _ => {}
        }
        self.wake();
        if action == 6 || !self.has_power() {
            self.reboot();
        }
        for chip in &self.chips {
            let chip = &mut *chip.0.borrow_mut();
            (chip.power, chip.refuses_writes) = (usize::MAX, false);
        }
    }

    /// Perhaps has one chip, or all, misread until they are woken.
    fn doze(&mut self) {
        if self.strikes(Fault::Sleeps, 5) {
            let choices = [vec![self.any_chip()], self.chips.clone()];
            let (chips, byte) = (self.one_of(&choices), self.one_of(&[0, 0xff]));
            for chip in chips {
                chip.0.borrow_mut().misread = Some(Misread::Spell(0..usize::MAX, byte));
            }
        }
    }

    fn wake(&mut self) {
        (self.chips.iter()).for_each(|it| it.0.borrow_mut().misread = None);
    }

    fn reboot(&mut self) {
        self.chips = Vec::from_iter(self.chips.iter().map(|it| it.copy().powered()));
        self.doze();
        let open = |chip: &Shared| {
            let opened = FlashOutbox::open(chip.clone(), &OWNER);
            chip.0.borrow_mut().misread = None;
            opened.unwrap_or_else(|_| FlashOutbox::open(chip.clone(), &OWNER).unwrap())
        };
        self.vehicle = Vehicle::new(self.credentials.clone(), open(&self.chips[0]));
        if let Some(chip) = self.chips.get(1) {
            self.vehicle.set_urgent_outbox(open(chip)).unwrap();
        }
    }

    fn push_some(&mut self) {
        let count = self.one_of(&[1, 5, 300]);
        (0..count).all(|_| self.push(0));
    }

    /// Says whether another may follow.
    fn push(&mut self, kind: u32) -> bool {
        let mut report = vec![0; self.rng.random_range(12..=self.longest_report)];
        self.rng.fill(&mut report[..]);
        self.pushed += 1;
        report[..4].copy_from_slice(&(self.pushed | kind).to_be_bytes());
        report[4..12].copy_from_slice(MARKER);
        let pushed = match kind {
            URGENT => self.vehicle.push_urgent(&report, self.now),
            _ => self.vehicle.push(&report),
        };
        if pushed.is_ok() && self.has_power() {
            self.accepted.push(number(&report));
        }
        self.has_power() && !matches!(pushed, Err(PushError::Full))
    }

    /// A link that loses datagrams also repeats and reorders them.
    fn talk(&mut self, steps: usize, loss_percent: u32) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for _ in 0..steps {
            if self.faults.contains(&Fault::Sleeps) && self.rng.random() {
                self.wake();
                self.doze();
            }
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
            if self.strikes(Fault::Delays, 4) && !self.delayed.is_empty() {
                let nth = self.rng.random_range(0..self.delayed.len());
                self.network.insert(0, (true, self.delayed.remove(nth)));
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
            if is_for_group && self.strikes(Fault::Delays, 4) {
                self.delayed.push(datagram);
            } else if is_for_group {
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
        let harm = (self.harms).swap_remove(self.rng.random_range(0..self.harms.len()));
        let chip = match harm {
            Fault::StuckBit => self.chips[0].clone(),
            _ => self.any_chip(),
        };
        let (rng, chip) = (&mut self.rng, &mut *chip.0.borrow_mut());
        let size = chip.bytes.len();
        match harm {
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
        self.faults.clear();
        self.talk(3000, 0);
        let saved = Vec::from_iter(self.group.session.saved.iter().map(|it| number(it)));
        let missing = Vec::from_iter(self.accepted.iter().filter(|it| !saved.contains(it)));
        let is_in_order = |kind| {
            let of_its_kind = saved.iter().filter(|it| *it & URGENT == kind);
            of_its_kind.is_sorted_by(|a, b| a < b)
        };
        let damage = self.vehicle.outbox().damage();
        let urgent_lost = (self.vehicle.urgent_outbox()).map_or(0, |it| it.damage().lost_reports);
        if self.vehicle.pending() > 0 {
            Some("the outbox never emptied")
        } else if damage.renumberings > 0 {
            Some("it was renumbered")
        } else if !is_in_order(0) || !is_in_order(URGENT) {
            Some("reports were saved twice, or out of order")
        } else if !missing.iter().all(|it| self.decayed.contains(it)) {
            Some("a sound report was lost")
        } else if missing.len() > (damage.lost_reports + urgent_lost) as usize {
            Some("a loss was not made known")
        } else {
            let is_refused = self.vehicle.push(&[1; 100]).is_err();
            is_refused.then_some("the empty outbox takes no report")
        }
    }
}

/// Half of the lives have urgent reports. `WRENFIELD_FLASH_SEEDS=FIRST..END` runs others, or more.
fn assert_delivers_after(faults: &[Fault]) {
    let seeds = std::env::var("WRENFIELD_FLASH_SEEDS").unwrap_or("0..2000".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let broken = Vec::from_iter(seeds.filter_map(|seed: u64| {
        let mut life = Life::new(seed, faults, seed % 2000 >= 1000);
        (0..40).for_each(|_| life.round());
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

/// Bugs 2045, 3004, 3005 and 3006.
#[test]
fn a_tracker_delivers_after_sleeping_chips_and_delayed_packets() {
    assert_delivers_after(&[Fault::Sleeps, Fault::Delays]);
}

/// Bug 1365.
#[test]
fn a_tracker_delivers_after_decayed_reports_and_delayed_packets() {
    assert_delivers_after(&[Fault::DecayedReports, Fault::Delays]);
}

/// Bug 3007.
#[test]
fn a_tracker_delivers_after_refused_writes_and_delayed_packets() {
    assert_delivers_after(&[Fault::RefusedWrites, Fault::Delays]);
}

#[test]
fn a_tracker_delivers_after_misreads_refused_writes_delayed_packets_and_decayed_reports() {
    use Fault::*;
    assert_delivers_after(&[Misreads, RefusedWrites, Delays, DecayedReports]);
}

#[test]
fn a_tracker_delivers_after_sleeping_chips_and_refused_writes() {
    assert_delivers_after(&[Fault::Sleeps, Fault::RefusedWrites]);
}

#[test]
fn a_tracker_delivers_after_power_cuts_sleeping_chips_refused_writes_and_delayed_packets() {
    use Fault::*;
    assert_delivers_after(&[PowerCuts, Sleeps, RefusedWrites, Delays]);
}

/// Bug 3153.
#[test]
fn so_does_one_whose_chips_have_only_four_sectors() {
    use Fault::*;
    assert_delivers_after(&[PowerCuts, Sleeps, RefusedWrites, Delays, NoSpare]);
}
