//! The flash outbox, with the power cut at every byte that it writes or erases.

use std::{cell::RefCell, collections::VecDeque, ops::Range, rc::Rc};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{PublicKey, SignedHandshakeKey};
use wrenfield_vehicle::{Flash, FlashError, FlashOutbox, Geometry, Outbox, Position, PushError};

/// NOR flash that allows each unit one write between erasures, as flash with ECC does.
#[derive(Clone)]
struct Chip {
    geometry: Geometry,
    bytes: Vec<u8>,
    is_written: Vec<bool>,
    /// How many more bytes it changes. The last is left half changed, and then the power is gone.
    power: usize,
}

#[derive(Clone)]
struct Shared(Rc<RefCell<Chip>>);

impl Chip {
    /// It holds junk, as if it had been used for something else.
    fn new(sectors: u32, write_bytes: u32) -> Self {
        let (geometry, size) =
            (Geometry { sector_bytes: 2048, sectors, write_bytes }, sectors as usize * 2048);
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        Self {
            geometry,
            bytes: Vec::from_iter((0..size).map(|_| rng.random())),
            is_written: vec![true; size],
            power: usize::MAX,
        }
    }

    fn boot(&self) -> (FlashOutbox<Shared>, Shared) {
        let shared = Shared(Rc::new(RefCell::new(Self { power: usize::MAX, ..self.clone() })));
        (FlashOutbox::open(shared.clone()).unwrap(), shared)
    }

    /// Which bits of the next byte still change.
    fn draw_power(&mut self) -> u8 {
        self.power = self.power.saturating_sub(1);
        [0, 0b0110_1001].get(self.power).copied().unwrap_or(0xff)
    }
}

impl Flash for Shared {
    fn geometry(&self) -> Geometry {
        self.0.borrow().geometry
    }

    fn read(&self, address: u32, bytes: &mut [u8]) {
        bytes.copy_from_slice(&self.0.borrow().bytes[address as usize..][..bytes.len()]);
    }

    fn write(&mut self, address: u32, bytes: &[u8]) {
        let (chip, address) = (&mut *self.0.borrow_mut(), address as usize);
        let unit = chip.geometry.write_bytes as usize;
        assert!(address.is_multiple_of(unit) && bytes.len().is_multiple_of(unit));
        assert_eq!(address / 2048, (address + bytes.len() - 1) / 2048);
        for (at, byte) in (address..).zip(bytes) {
            let mask = chip.draw_power();
            assert!(mask == 0 || !chip.is_written[at], "byte {at} was written twice");
            chip.bytes[at] &= byte | !mask;
            chip.is_written[at] |= mask == 0xff || chip.bytes[at] != 0xff;
        }
    }

    /// From the end, which is the worse order: the old records at the start stay readable the longest.
    fn erase(&mut self, address: u32) {
        let chip = &mut *self.0.borrow_mut();
        for at in (address as usize..address as usize + 2048).rev() {
            let mask = chip.draw_power();
            chip.bytes[at] |= mask;
            chip.is_written[at] &= mask != 0xff;
        }
    }
}

#[derive(Clone)]
enum Step {
    Push(Vec<u8>),
    Release(usize),
    Number(Position),
    Key(u8),
}

/// What an outbox must hold.
#[derive(Clone, Debug, Default, PartialEq)]
struct Contents {
    reports: VecDeque<Vec<u8>>,
    position: Option<Position>,
    key: Option<SignedHandshakeKey>,
}

impl Contents {
    fn of(outbox: &impl Outbox) -> Self {
        let reports = (0..outbox.len()).map(|index| outbox.with_report(index, <[u8]>::to_vec)).collect();
        Self { reports, position: outbox.position(), key: outbox.handshake_key() }
    }

    fn after(&self, step: &Step) -> Self {
        let mut after = self.clone();
        match step {
            Step::Push(report) => after.reports.push_back(report.clone()),
            Step::Release(count) => {
                let released = after.reports.drain(..(*count).min(self.reports.len()));
                after.position = Some(released.fold(self.position.unwrap(), |at, report| at.after(&report)));
            }
            Step::Number(position) => after.position = Some(*position),
            &Step::Key(series) => {
                after.key = Some(SignedHandshakeKey {
                    series,
                    public: PublicKey([series; _]),
                    signature: [!series; _],
                });
            }
        }
        after
    }

    /// Whether releasing some reports would make it `other`. A power cut may undo releases, and no more.
    fn leads_to(&self, other: &Self) -> bool {
        match self.reports.len().checked_sub(other.reports.len()) {
            Some(count @ 1..) if self.position.is_some() => self.after(&Step::Release(count)) == *other,
            _ => self == other,
        }
    }
}

/// Returns what the outbox must hold afterwards, if it said that it had taken the step.
fn take(step: &Step, outbox: &mut FlashOutbox<Shared>, before: &Contents) -> Option<Contents> {
    let after = before.after(step);
    let is_taken = match step {
        Step::Push(report) => outbox.push(report).is_ok(),
        Step::Release(_) => {
            outbox.release(before.reports.len() - after.reports.len(), after.position?).is_ok()
        }
        Step::Number(position) => outbox.number_from(*position).is_ok(),
        Step::Key(_) => outbox.save_handshake_key(after.key?).is_ok(),
    };
    is_taken.then_some(after)
}

fn draw_step(rng: &mut impl Rng, lengths: Range<usize>) -> Step {
    match rng.random_range(0..10) {
        0..6 => Step::Push(Vec::from_iter(
            (0..rng.random_range(lengths)).map(|_| rng.random::<u8>() | rng.random::<u8>()),
        )),
        6 | 7 => Step::Release(rng.random_range(1..6)),
        8 => Step::Number(Position { next: rng.random::<u32>().into(), hash: rng.random() }),
        _ => Step::Key(rng.random()),
    }
}

#[test]
fn a_power_cut_at_any_byte_loses_nothing_that_was_taken_and_leaves_the_outbox_working() {
    for (write_bytes, lengths) in [(1, 1..400), (8, 1..1025), (32, 1..400)] {
        let mut rng = ChaCha8Rng::seed_from_u64(write_bytes.into());
        let (mut chip, mut cuts) = (Chip::new(5, write_bytes), 0);
        let first = [Step::Push(vec![0xff; 255]), Step::Number(Position::default())];
        let steps =
            Vec::from_iter(first.into_iter().chain((0..150).map(|_| draw_step(&mut rng, lengths.clone()))));
        for step in &steps {
            let (before, mut outcomes) = (Contents::of(&chip.boot().0), Vec::new());
            for power in 1.. {
                let (mut outbox, shared) = chip.boot();
                shared.0.borrow_mut().power = power;
                let taken = take(step, &mut outbox, &before);
                let left = shared.0.borrow().clone();

                let (mut rebooted, rebooted_chip) = left.boot();
                let found = Contents::of(&rebooted);
                let expected = taken.as_ref().unwrap_or(&before);
                assert!(found.leads_to(expected), "after a cut at byte {power}");
                // Whatever the cut left behind must neither be written over nor come back.
                for step in [Step::Key(1), Step::Push(b"after the cut".to_vec())] {
                    let held = Contents::of(&rebooted);
                    let expected = take(&step, &mut rebooted, &held).unwrap_or(held);
                    assert!(
                        Contents::of(&rebooted_chip.0.borrow().boot().0) == expected,
                        "after a cut at byte {power}"
                    );
                }

                cuts += 1;
                let is_uncut = left.power > 1;
                if is_uncut || rng.random_ratio(1, power as u32) {
                    outcomes.push(left);
                }
                if is_uncut {
                    break;
                }
            }
            // One step in four goes on from a cut, so that their damage adds up.
            let is_cut = before.position.is_some() && rng.random_ratio(1, 4);
            chip = outcomes.swap_remove(if is_cut {
                rng.random_range(0..outcomes.len())
            } else {
                outcomes.len() - 1
            });
        }
        assert!(cuts > 20_000, "the ring must have gone round several times, but only {cuts} bytes changed");
    }
}

#[test]
fn a_long_life_without_a_reboot_keeps_every_report_and_could_be_cut_short_at_any_step() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (mut outbox, chip) = Chip::new(6, 4).boot();
    let mut expected = take(&Step::Number(Position::default()), &mut outbox, &Contents::default()).unwrap();
    let mut refused = 0;
    for _ in 0..20_000 {
        // Now and then a write fails, as on worn flash.
        chip.0.borrow_mut().power =
            if rng.random_ratio(1, 20) { rng.random_range(1..2500) } else { usize::MAX };
        match take(&draw_step(&mut rng, 1..1025), &mut outbox, &expected) {
            Some(after) => expected = after,
            None => refused += 1,
        }
        assert!(Contents::of(&outbox) == expected);
        assert!(Contents::of(&chip.0.borrow().boot().0).leads_to(&expected));
    }
    assert!((100..5000).contains(&refused), "{refused} steps were refused");
}

#[test]
fn a_full_outbox_refuses_until_some_are_released_and_an_emptied_one_boots_empty() {
    let (mut outbox, chip) = Chip::new(4, 8).boot();
    let report = [7; 90];
    outbox.number_from(Position::default()).unwrap();
    while outbox.push(&report).is_ok() {}
    assert_eq!(outbox.len(), 2 * (2048 / 96));
    assert!(matches!(outbox.push(&report), Err(PushError::Full)));

    let position = (0..outbox.len()).fold(Position::default(), |at, _| at.after(&report));
    outbox.release(outbox.len(), position).unwrap();
    assert_eq!(
        Contents::of(&chip.0.borrow().boot().0),
        Contents { position: Some(position), ..Contents::default() }
    );
    outbox.push(&report).unwrap();
}

#[test]
fn flash_that_is_too_small_is_refused() {
    let opened = FlashOutbox::open(Shared(Rc::new(RefCell::new(Chip::new(3, 8)))));
    assert_eq!(opened.err(), Some(FlashError::Geometry));
}

#[test]
#[should_panic = "the flash has lost a report"]
fn a_misread_report_stops_a_release_that_would_take_unsent_ones_in_its_place() {
    let (mut outbox, chip) = Chip::new(5, 8).boot();
    outbox.number_from(Position::default()).unwrap();
    (0..40).for_each(|byte| outbox.push(&[byte; 90]).unwrap());
    let position = (0..5).fold(Position::default(), |at, byte| at.after(&[byte; 90]));

    chip.0.borrow_mut().bytes[2 * 2048 + 2 * 96 + 10] ^= 1;
    outbox.release(5, position).unwrap();
}
