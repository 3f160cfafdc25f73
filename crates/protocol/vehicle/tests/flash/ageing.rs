//! A wrong bit, a stuck bit or a misread, at every byte, costs nothing.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::SessionId;
use wrenfield_vehicle::{FlashError, FlashOutbox, Outbox, Position, PushError, VehicleCertificate};

use crate::{
    chip::{Chip, Misread, OWNER, Shared},
    contents::{Contents, Step, take},
};

const SECTORS: u32 = 7;

fn report(number: usize) -> Vec<u8> {
    format!("{:-<200}", format!("report {number} ")).into_bytes()
}

fn pushes(first: usize, count: usize) -> impl Iterator<Item = Step> {
    (first..first + count).map(|number| Step::Push(report(number)))
}

/// It has been round its ring, and has marks, superseded checkpoints, and reports both released and held.
fn used_chip(write_bytes: u32) -> (Chip, Contents) {
    let (mut outbox, chip) = Chip::new(SECTORS, write_bytes).boot();
    let laps = (0..6).flat_map(|lap| pushes(10 * lap, 7).chain([Step::Release(7)]));
    let steps = [Step::Number(Position::default()), Step::Key(1)]
        .into_iter()
        .chain(laps);
    let steps = steps
        .chain(pushes(100, 14))
        .chain([Step::Release(2), Step::Key(2)]);
    let held = steps.fold(Contents::default(), |held, step| {
        take(&step, &mut outbox, &held).unwrap()
    });
    (chip.copy(), held)
}

/// Every kind of step, and enough of them to write every sector again.
fn another_lap() -> impl Iterator<Item = Step> {
    let laps = (0..5).flat_map(|lap| {
        [Step::Release(20)]
            .into_iter()
            .chain(pushes(300 + 10 * lap, 8))
    });
    pushes(200, 2)
        .chain([Step::Release(3), Step::Key(3)])
        .chain(laps)
        .chain([Step::Number(Position::default())])
}

/// Boots, and must find `held` and then work as if nothing were wrong. Says whether it noticed anything.
fn assert_costs_nothing(chip: &Chip, held: &Contents, fault: &str) -> bool {
    let (mut outbox, shared) = chip.boot();
    let mut held = held.clone();
    assert!(Contents::of(&outbox) == held, "{fault}");
    for step in another_lap() {
        if matches!(step, Step::Release(_)) {
            assert!(Contents::of(&outbox) == held, "{fault}");
        }
        held = take(&step, &mut outbox, &held)
            .unwrap_or_else(|| panic!("{fault}: a step was refused"));
    }
    assert!(
        Contents::of(&outbox) == held && Contents::of(&shared.copy().boot().0) == held,
        "{fault}"
    );
    assert_eq!(outbox.damage().lost_reports, 0, "{fault}");
    outbox.damage().corrected_reads + outbox.damage().failed_writes > 0
}

#[test]
fn a_flipped_bit_at_any_byte_costs_nothing_and_one_in_a_held_report_is_made_known() {
    for write_bytes in [1, 8] {
        let (chip, held) = used_chip(write_bytes);
        let starts = Vec::from_iter(
            held.reports
                .iter()
                .flatten()
                .map(|report| chip.find(report)),
        );
        for at in 0..chip.bytes.len() {
            let mut chip = chip.clone();
            chip.bytes[at] ^= 1 << (at % 8);
            let is_known = assert_costs_nothing(&chip, &held, &format!("a flip at {at}"));
            assert!(
                is_known
                    || !starts
                        .iter()
                        .any(|start| (start - 12..start + 208).contains(&at)),
                "{at}"
            );
        }
    }
}

#[test]
fn a_misread_of_any_byte_costs_nothing() {
    let (chip, held) = used_chip(4);
    for at in 0..chip.bytes.len() {
        let mut chip = chip.clone();
        chip.misread = Some(Misread::Bit(at));
        assert_costs_nothing(&chip, &held, &format!("a misread at {at}"));
    }
}

#[test]
fn a_stuck_bit_at_any_byte_costs_nothing() {
    let (chip, held) = used_chip(4);
    for at in 0..chip.bytes.len() {
        let mut chip = chip.clone();
        chip.stuck.push((at, 1 << (at % 8)));
        assert_costs_nothing(&chip, &held, &format!("a stuck bit at {at}"));
    }
}

/// How many reads it takes to boot and then do `work`.
fn reads_in(chip: &Chip, work: impl FnOnce(&mut FlashOutbox<Shared>)) -> usize {
    let (mut outbox, shared) = chip.boot();
    work(&mut outbox);
    shared.copy().reads
}

#[test]
fn any_one_read_that_gives_all_ones_or_all_zeros_costs_nothing() {
    let (chip, held) = used_chip(8);
    let reads = reads_in(&chip, |outbox| {
        another_lap().fold(Contents::of(outbox), |held, step| {
            take(&step, outbox, &held).unwrap()
        });
    });
    for (read, byte) in (0..reads).flat_map(|read| [(read, 0), (read, 0xff)]) {
        let mut chip = chip.clone();
        chip.misread = Some(Misread::Spell(read..read + 1, byte));
        assert_costs_nothing(&chip, &held, &format!("read {read} gave {byte:#x}"));
    }
}

#[test]
fn a_chip_that_reads_as_erased_for_any_spell_may_refuse_reports_but_loses_none() {
    let (chip, held) = used_chip(8);
    let fill = |outbox: &mut FlashOutbox<Shared>| {
        Vec::from_iter(
            (200..230)
                .map(report)
                .filter(|report| outbox.push(report).is_ok()),
        )
    };
    let (booting, all) = (
        reads_in(&chip, |_| ()),
        reads_in(&chip, |outbox| drop(fill(outbox))),
    );
    for (first, length) in (0..all)
        .step_by(3)
        .flat_map(|first| [2, 3, 8, 50, 400, booting].map(|it| (first, it)))
    {
        let shared = chip.powered();
        shared.0.borrow_mut().misread = Some(Misread::Spell(first..first + length, 0xff));
        let mut outbox = FlashOutbox::open(shared.clone(), &OWNER).unwrap();
        let taken = fill(&mut outbox);

        let found = Contents::of(&shared.copy().boot().0);
        let mut reports = found.reports.iter().flatten();
        let is_kept = held
            .reports
            .iter()
            .flatten()
            .chain(&taken)
            .all(|it| reports.any(|found| found == it));
        assert!(is_kept, "{length} reads from {first}");
        assert_eq!(
            (found.position, found.key),
            (held.position, held.key),
            "{length} reads from {first}"
        );
    }
}

/// Bug 2045. Its ring has been round, so the reports and the checkpoints are anywhere that they can be.
#[test]
fn a_chip_that_misreads_throughout_a_boot_is_not_taken_for_blank_and_loses_nothing() {
    for (sectors, earlier) in [4, 5, 12, 16]
        .into_iter()
        .flat_map(|it| (0..40).map(move |n| (it, 5 * n)))
    {
        let (mut outbox, shared) = Chip::new(sectors, 8).boot();
        for _ in 0..earlier {
            outbox.push(&[7; 200]).unwrap();
            outbox.release(1, Position::default()).unwrap();
        }
        outbox.number_from(Position::default()).unwrap();
        while outbox.push(&report(outbox.len())).is_ok() {}
        assert!(
            outbox.len() > 9 * (sectors as usize - 4 - usize::from(sectors == 16)),
            "{sectors} {earlier}"
        );
        for byte in [0, 0x5a, 0xff] {
            let shared = shared.copy().powered();
            shared.0.borrow_mut().misread = Some(Misread::Spell(0..usize::MAX, byte));
            (0..3).for_each(|_| assert!(FlashOutbox::open(shared.clone(), &OWNER).is_err()));

            let found = Contents::of(&shared.copy().boot().0);
            assert!(found == Contents::of(&outbox), "{sectors} {earlier} {byte}");
        }
    }
}

fn after_a_boot_that_misreads(chip: &Chip) -> Contents {
    let shared = chip.powered();
    shared.0.borrow_mut().misread = Some(Misread::Spell(0..usize::MAX, 0xff));
    assert!(FlashOutbox::open(shared.clone(), &OWNER).is_err());
    Contents::of(&shared.copy().boot().0)
}

/// Bugs 2045 and 3261. Earlier releases put reports in every sector.
#[test]
fn nor_does_it_change_a_sector_that_is_in_use_whatever_the_misread() {
    let spells = [0, 0x5a, 0xff].map(|it| Misread::Spell(0..usize::MAX, it));
    let lives = [4, 5, 16].map(|it| [(it, 1), (it, 12), (it, usize::MAX)]);
    for (sectors, reports) in lives.concat() {
        let mut chip = Chip::new(sectors, 8);
        chip.wipe(0..chip.bytes.len(), 0xff);
        chip.is_trusted = true;
        let (mut outbox, shared) = chip.boot();
        while outbox.len() < reports && outbox.push(&report(outbox.len())).is_ok() {}
        let mut chip = shared.copy();
        chip.is_trusted = false;
        for misread in Misread::partial().chain(spells.clone()) {
            let shared = chip.powered();
            shared.0.borrow_mut().misread = Some(misread.clone());
            let case = format!("{sectors} {reports} {misread:?}");
            if FlashOutbox::open(shared.clone(), &OWNER).is_err() {
                let after = shared.copy().bytes;
                let mut sectors = chip.bytes.chunks(2048).zip(after.chunks(2048));
                let is_kept = sectors.all(|(was, is)| was == is || was == [0xff; 2048]);
                assert!(is_kept, "it changed: {case}");
            }
            let found = Contents::of(&shared.copy().boot().0);
            assert!(found == Contents::of(&outbox), "it lost some: {case}");
        }
    }
}

/// Bug 3293. Four sectors that are full have a checkpoint in the stake.
#[test]
fn nor_do_two_spells_in_one_boot() {
    let (mut outbox, shared) = Chip::new(4, 8).boot();
    while outbox.push(&report(outbox.len())).is_ok() {}
    let chip = shared.copy();
    assert_eq!(chip.bytes[0], 4, "the stake has no checkpoint");
    for misread in Misread::lulls() {
        let shared = chip.powered();
        shared.0.borrow_mut().misread = Some(misread.clone());
        if let Ok(opened) = FlashOutbox::open(shared.clone(), &OWNER) {
            assert_eq!(opened.len(), outbox.len(), "{misread:?}");
        }
        assert!(shared.copy().bytes[0] == 4, "it was erased: {misread:?}");
    }
}

#[test]
fn reports_of_plain_text_are_found_though_both_checkpoints_are_erased() {
    let (mut outbox, shared) = Chip::new(8, 8).boot();
    (0..27).for_each(|it| outbox.push(&report(it)).unwrap());
    let mut chip = shared.copy();
    for at in (0..8 * 2048).step_by(2048) {
        if chip.bytes[at] != 3 {
            chip.wipe(at..at + 2048, 0xff);
        }
    }
    let found = Contents::of(&chip.boot().0).reports;
    assert_eq!(found, Contents::of(&outbox).reports);
}

#[test]
fn flash_that_is_all_zeros_is_refused_until_it_is_erased() {
    for write_bytes in [1, 8, 32] {
        let mut chip = Chip::new(5, write_bytes);
        chip.wipe(0..chip.bytes.len(), 0);
        let refusal = FlashOutbox::open(chip.powered(), &OWNER).err();
        assert_eq!(refusal, Some(FlashError::Unsteady));

        chip.wipe(0..chip.bytes.len(), 0xff);
        chip.boot().0.push(b"north").unwrap();
    }
}

#[test]
fn a_power_cut_at_any_byte_of_a_new_chips_first_boot_does_not_have_it_refused() {
    let mut blank = Chip::new(5, 1);
    blank.wipe(0..blank.bytes.len(), 0xff);
    for power in 1.. {
        let shared = blank.powered();
        shared.0.borrow_mut().power = power;
        let _ = FlashOutbox::open(shared.clone(), &OWNER);
        shared.copy().boot().0.push(b"north").unwrap();
        if shared.copy().power > 1 {
            break;
        }
    }
}

#[test]
fn the_loss_of_a_stake_to_two_spells_in_one_boot_is_made_known_though_it_had_the_newest() {
    let mut chip = Chip::new(16, 8);
    chip.is_trusted = true;
    let (mut outbox, shared) = chip.boot();
    while shared.0.borrow().bytes[8 * 2048] != 3 {
        outbox.push(&report(outbox.len())).unwrap();
    }
    let mut chip = shared.copy();
    chip.is_trusted = false;
    chip.date_back();
    chip.wipe(0..2048, 0xff);
    assert_eq!(chip.boot().0.damage().lost_reports, 0, "the control");

    let shared = chip.powered();
    shared.0.borrow_mut().misread = Some(Misread::AroundSurveys);
    assert!(FlashOutbox::open(shared.clone(), &OWNER).is_err());
    let mut chip = shared.copy();
    for _ in 0..3 {
        let (mut after, shared) = chip.boot();
        assert!(after.len() < outbox.len());
        assert_eq!(after.damage().lost_reports, 1);
        after.number_from(Position::default()).unwrap();
        chip = shared.copy();
    }
}

fn cut_the_power_and_then_misread(sectors: u32) {
    let at = |next| Position {
        next,
        ..Position::default()
    };
    let (mut outbox, shared) = Chip::new(sectors, 8).boot();
    while outbox.push(&report(outbox.len())).is_ok() {}
    for next in 1..12 {
        outbox.number_from(at(next)).unwrap();
        for power in (2..5000).step_by(97) {
            let (mut outbox, cut) = shared.copy().boot();
            cut.0.borrow_mut().power = power;
            let _ = outbox.number_from(at(next));
            let found = after_a_boot_that_misreads(&cut.copy());
            assert!(found.position == Some(at(next)), "it has forgotten");
        }
    }
}

#[test]
fn five_sectors_keep_their_checkpoint_through_a_power_cut_and_then_such_a_boot() {
    cut_the_power_and_then_misread(5);
}

/// Bug 3153.
#[test]
fn so_do_four() {
    cut_the_power_and_then_misread(4);
}

/// Bug 3007.
#[test]
fn a_chip_that_erases_but_takes_no_write_keeps_its_last_checkpoint() {
    for (sectors, reports, earlier) in (0..16).flat_map(|it| [(4, 0, it), (4, 18, it), (8, 3, it)])
    {
        let (mut outbox, shared) = Chip::new(sectors, 8).boot();
        (0..=earlier).for_each(|_| outbox.number_from(Position::default()).unwrap());
        (0..reports).for_each(|it| outbox.push(&report(it)).unwrap());
        let held = Contents::of(&outbox);
        shared.0.borrow_mut().refuses_writes = true;
        (0..3).for_each(|_| assert!(outbox.number_from(Position::default()).is_err()));

        assert!(
            Contents::of(&shared.copy().boot().0) == held,
            "{sectors} {reports} {earlier}"
        );
    }
}

/// Fills the flash, has the sector of either checkpoint die, and then writes `count` more.
fn kill_a_mirror(sectors: u32, count: usize) {
    for (nth, earlier) in (0..16).flat_map(|it| [(0, it), (1, it)]) {
        let (mut outbox, shared) = Chip::new(sectors, 8).boot();
        (0..earlier).for_each(|_| outbox.number_from(Position::default()).unwrap());
        while outbox.push(&report(0)).is_ok() {}
        let bytes = shared.copy().bytes;
        let mut mirrors = (0..bytes.len()).step_by(2048).filter(|at| bytes[*at] == 4);
        let dead = mirrors.nth(nth).unwrap();
        (shared.0.borrow_mut().stuck).extend((dead..dead + 2048).step_by(16).map(|at| (at, 0xff)));

        let is_written = (0..count).all(|_| outbox.number_from(Position::default()).is_ok());
        assert!(is_written, "it has no room: {sectors} {nth} {earlier}");
    }
}

#[test]
fn a_full_flash_still_takes_checkpoints_when_the_sector_of_either_dies() {
    kill_a_mirror(5, 30);
    // Four sectors have no spare, but only a reserve.
    kill_a_mirror(4, 3);
}

/// Bug 2240.
#[test]
fn a_chip_that_misreads_only_some_bits_from_a_boot_loses_no_report() {
    let mut wrong = Vec::new();
    for (length, ends_at_boot) in [
        (6, false),
        (200, false),
        (900, false),
        (200, true),
        (900, true),
    ] {
        let (mut outbox, shared) = Chip::new(12, 8).boot();
        outbox.number_from(Position::default()).unwrap();
        let reports = (0..).map(|it| format!("{it:-<length$}").into_bytes());
        let held = Vec::from_iter(reports.take_while(|it| outbox.push(it).is_ok()));
        let chip = shared.copy();
        for misread in Misread::partial() {
            let shared = chip.powered();
            shared.0.borrow_mut().misread = Some(misread.clone());
            if let Ok(mut outbox) = FlashOutbox::open(shared.clone(), &OWNER) {
                if !ends_at_boot {
                    (0..3).for_each(|_| drop(outbox.push(b"north")));
                }
                shared.0.borrow_mut().misread = None;
                let _ = outbox.push(b"south");
            }

            let found = Contents::of(&shared.copy().boot().0).reports;
            let lost = held.iter().filter(|it| !found.contains(&Some(it.to_vec())));
            let sectors =
                std::collections::BTreeSet::from_iter(lost.map(|it| chip.find(it) / 2048));
            if !sectors.is_empty() {
                wrong.push(format!("{length} {ends_at_boot} {misread:?}: {sectors:?}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{} {wrong:#?}", wrong.len());
}

#[test]
fn a_new_chip_works_with_worn_cells_in_both_of_the_sectors_that_are_staked() {
    let mut chip = Chip::new(6, 8);
    let cells = [0, 3 * 2048]
        .into_iter()
        .flat_map(|it| (it..it + 1500).step_by(20));
    chip.stuck.extend(cells.map(|at| (at, 0xff)));

    chip.boot().0.push(b"north").unwrap();
}

#[test]
fn a_new_chip_with_a_dead_first_sector_works_if_it_has_a_second_stake_and_is_otherwise_refused() {
    let opens = [15, 16].map(|sectors| {
        let mut chip = Chip::new(sectors, 8);
        chip.stuck.extend((0..2048).map(|at| (at, 0xff)));
        FlashOutbox::open(chip.powered(), &OWNER).map(|mut it| it.push(b"north").is_ok())
    });
    assert_eq!(opens, [Err(FlashError::NotWritten), Ok(true)]);
}

/// Bug 2352.
#[test]
fn a_new_chip_works_with_one_bit_stuck_in_every_page_of_those_sectors() {
    for (offset, bit) in (0..256)
        .step_by(5)
        .flat_map(|it| [(it, 0), (it, 4), (it, 7)])
    {
        let mut chip = Chip::new(6, 8);
        chip.wipe(0..6 * 2048, 0xff);
        let cells = [0, 3 * 2048].map(|it| (it + offset..it + 2048).step_by(256));
        (chip.stuck).extend(cells.into_iter().flatten().map(|at| (at, 1 << bit)));

        assert!(chip.boot().0.push(b"north").is_ok(), "{offset} {bit}");
    }
}

/// Bug 2382.
#[test]
fn a_worn_chip_whose_only_sectors_without_reports_are_dead_still_takes_reports() {
    let (mut outbox, shared) = Chip::new(8, 8).boot();
    outbox.number_from(Position::default()).unwrap();
    (0..40).for_each(|it| outbox.push(&report(it)).unwrap());
    outbox.release(40, Position::default()).unwrap();
    let mut chip = shared.copy();
    for at in Vec::from_iter((0..40).map(|it| chip.find(&report(it)))) {
        chip.bytes[at] ^= 1;
    }
    let has_reports = Vec::from_iter(chip.bytes.chunks(2048).map(|it| it[0] == 3));
    for sector in (0..8).filter(|it| !has_reports[*it]) {
        let dead = 2048 * sector..2048 * (sector + 1);
        chip.wipe(dead.clone(), 0);
        chip.stuck.extend(dead.map(|at| (at, 0xff)));
    }

    let (mut outbox, shared) = chip.boot();
    outbox.push(b"north").unwrap();

    let found = Contents::of(&shared.copy().boot().0).reports;
    assert_eq!(found, [Some(b"north".to_vec())]);
}

#[test]
fn a_sector_of_unsent_reports_is_not_erased_however_long_it_reads_as_erased() {
    let (chip, held) = used_chip(8);
    for report in held.reports.iter().flatten() {
        let (mut outbox, shared) = chip.boot();
        let start = chip.find(report) / 2048 * 2048;
        shared.0.borrow_mut().misread = Some(Misread::Blank(start..start + 2048));
        (0..60).for_each(|_| drop(outbox.push(&[7; 200])));
        (0..30).for_each(|_| outbox.number_from(Position::default()).unwrap());

        let found = Contents::of(&shared.copy().boot().0);
        assert!(
            found
                .reports
                .iter()
                .take(held.reports.len())
                .eq(&held.reports)
        );
    }
}

#[test]
fn a_power_cut_at_any_byte_and_then_a_flipped_bit_lose_nothing_that_was_taken() {
    let (mut chip, _) = used_chip(8);
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for step in another_lap() {
        let held = Contents::of(&chip.boot().0);
        for power in 1.. {
            let (mut outbox, shared) = chip.boot();
            shared.0.borrow_mut().power = power;
            let taken = take(&step, &mut outbox, &held);
            let mut left = shared.copy();
            if left.power > 1 {
                assert!(taken.is_some());
                chip = left;
                break;
            }
            // Half the flips are in what was being written, where they are the hardest to judge.
            let changed = (0..left.bytes.len()).rfind(|at| left.bytes[*at] != chip.bytes[*at]);
            let near = changed
                .filter(|_| rng.random())
                .map(|at| at.saturating_sub(20) + rng.random_range(0..40));
            let at = near.unwrap_or(rng.random_range(0..left.bytes.len())) % left.bytes.len();
            left.bytes[at] ^= 1 << rng.random_range(0..8);

            let found = Contents::of(&left.boot().0).without_last_holes();
            let allowed = held.after_failing(&step);
            assert!(
                allowed.iter().any(|it| found.leads_to(it)),
                "a cut at {power}, and a flip at {at}"
            );
        }
    }
}

#[test]
fn flash_with_no_good_sector_says_so() {
    let mut chip = Chip::new(4, 8);
    chip.stuck
        .extend((0..4).map(|sector| (2048 * sector + 1, 0xff)));

    assert!(matches!(
        chip.boot().0.push(b"north"),
        Err(PushError::Storage(FlashError::NotWritten))
    ));
}

#[test]
fn another_sessions_flash_is_refused_and_new_credentials_keep_the_reports() {
    let (chip, held) = used_chip(8);
    let open =
        |owner| FlashOutbox::open(chip.powered(), &owner).map(|outbox| Contents::of(&outbox));

    let stranger = VehicleCertificate {
        session: SessionId(9),
        ..*OWNER
    };
    assert_eq!(open(stranger), Err(FlashError::OtherSession(OWNER.session)));
    let replaced = VehicleCertificate {
        signature: [1; _],
        ..*OWNER
    };
    assert_eq!(open(replaced), Ok(Contents { key: None, ..held }));
}
