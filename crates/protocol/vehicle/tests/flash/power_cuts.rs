//! The power is cut at every byte that the outbox writes or erases.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wrenfield_vehicle::{FlashError, FlashOutbox, Outbox, Position, PushError};

use crate::{
    chip::{Chip, OWNER},
    contents::{Contents, Step, draw_step, take},
};

#[test]
fn a_power_cut_at_any_byte_loses_nothing_that_was_taken_and_leaves_the_outbox_working() {
    cut_at_every_byte(1, 1..400);
}

#[test]
fn so_it_does_with_writes_of_8_bytes() {
    cut_at_every_byte(8, 1..1025);
}

#[test]
fn so_it_does_with_writes_of_32_bytes() {
    cut_at_every_byte(32, 1..400);
}

fn cut_at_every_byte(write_bytes: u32, lengths: Range<usize>) {
    let mut rng = ChaCha8Rng::seed_from_u64(write_bytes.into());
    let (mut chip, mut cuts) = (Chip::new(5, write_bytes), 0);
    let first = [
        Step::Push(vec![0xff; 255]),
        Step::Number(Position::default()),
    ];
    let steps = Vec::from_iter(
        first
            .into_iter()
            .chain((0..150).map(|_| draw_step(&mut rng, lengths.clone()))),
    );
    for step in &steps {
        let (before, mut outcomes) = (Contents::of(&chip.boot().0), Vec::new());
        for power in 1.. {
            let (mut outbox, shared) = chip.boot();
            shared.0.borrow_mut().power = power;
            let taken = take(step, &mut outbox, &before);
            let left = shared.0.borrow().clone();

            let (mut rebooted, rebooted_chip) = left.boot();
            let found = Contents::of(&rebooted);
            let is_allowed = match &taken {
                Some(after) => found.leads_to(after),
                None => before
                    .after_failing(step)
                    .iter()
                    .any(|it| found.leads_to(it)),
            };
            assert!(is_allowed, "after a cut at byte {power}");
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
    assert!(
        cuts > 20_000,
        "the ring must have gone round several times, but only {cuts} bytes changed"
    );
}

#[test]
fn a_long_life_without_a_reboot_keeps_every_report_and_could_be_cut_short_at_any_step() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (mut outbox, chip) = Chip::new(6, 4).boot();
    let mut expected = take(
        &Step::Number(Position::default()),
        &mut outbox,
        &Contents::default(),
    )
    .unwrap();
    let mut refused = 0;
    for _ in 0..20_000 {
        // Now and then a write fails, as on worn flash.
        chip.0.borrow_mut().power = if rng.random_ratio(1, 20) {
            rng.random_range(1..2500)
        } else {
            usize::MAX
        };
        let step = draw_step(&mut rng, 1..1025);
        let allowed = take(&step, &mut outbox, &expected)
            .map_or_else(|| expected.after_failing(&step), |it| vec![it]);
        refused += usize::from(allowed.len() > 1);
        expected = Contents::of(&outbox);
        assert!(allowed.contains(&expected));
        let found = Contents::of(&chip.0.borrow().boot().0);
        assert!(allowed.iter().any(|it| {
            found
                .without_last_holes()
                .leads_to(&it.without_last_holes())
        }));
    }
    assert!(
        (100..5000).contains(&refused),
        "{refused} steps were refused"
    );
}

#[test]
fn a_full_outbox_refuses_until_some_are_released_and_an_emptied_one_boots_empty() {
    let (mut outbox, chip) = Chip::new(4, 8).boot();
    let report = [7; 90];
    outbox.number_from(Position::default()).unwrap();
    while outbox.push(&report).is_ok() {}
    assert_eq!(outbox.len(), 2 * ((2048 - 24) / 112));
    assert!(matches!(outbox.push(&report), Err(PushError::Full)));

    let position = (0..outbox.len()).fold(Position::default(), |at, _| at.after(&report));
    outbox.release(outbox.len(), position).unwrap();
    assert_eq!(
        Contents::of(&chip.0.borrow().boot().0),
        Contents {
            position: Some(position),
            ..Contents::default()
        }
    );
    outbox.push(&report).unwrap();
}

#[test]
fn flash_that_is_too_small_is_refused() {
    let opened = FlashOutbox::open(Chip::new(3, 8).powered(), &OWNER);
    assert_eq!(opened.err(), Some(FlashError::Geometry));
}

/// Bug 1363.
#[test]
fn checkpoints_can_be_written_after_any_run_of_power_cuts() {
    for (seed, is_new) in (0..600).flat_map(|it| [(it, true), (it, false)]) {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut chip = Chip::new(4 + seed as u32 % 2, 8);
        // A new chip's first checkpoint takes more power than any of these boots has.
        if !is_new {
            let (mut outbox, shared) = chip.boot();
            outbox.number_from(Default::default()).unwrap();
            chip = shared.copy();
        }
        for boot in 0..60 {
            let (mut outbox, shared) = chip.boot();
            let had_position = outbox.position().is_some();
            shared.0.borrow_mut().power = 2048 * rng.random_range(0..2) + rng.random_range(2..700);
            while shared.0.borrow().power > 1 {
                match rng.random_range(0..10) {
                    0 => _ = outbox.release(rng.random_range(0..=outbox.len()), Default::default()),
                    1..5 => _ = outbox.number_from(Default::default()),
                    _ => drop(outbox.push(&vec![7; rng.random_range(100..400)])),
                }
                if rng.random_bool(0.02) {
                    break;
                }
            }
            chip = shared.copy();
            let (mut outbox, _) = chip.boot();
            assert!(outbox.position().is_some() || !had_position, "seed {seed}");
            let is_written = (0..20).all(|_| outbox.number_from(Default::default()).is_ok());
            assert!(is_written, "seed {seed}, boot {boot}");
        }
    }
}
