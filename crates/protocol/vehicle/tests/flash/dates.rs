//! The dates of reports, through the faults that the reports survive.

use wrenfield_vehicle::{Clock, Outbox};

use crate::chip::{Chip, Misread};

type Dated = (Vec<u8>, u32);

/// With 32 bytes to a write, some dates fit the padding, and others end or begin in the next unit. Every third has none.
fn reports() -> Vec<Dated> {
    let made = |nth| (1_800_000_000 + u32::from(nth)) * u32::from(nth % 3 != 0);
    Vec::from_iter((1..=14_u8).map(|nth| (vec![nth; nth.into()], made(nth))))
}

fn held(outbox: &impl Outbox) -> Vec<Dated> {
    let read = |index| outbox.with_dated_report(index, |it, made| (it.to_vec(), made));
    Vec::from_iter((0..outbox.len()).filter_map(read))
}

fn holding(reports: &[Dated], write_bytes: u32) -> Chip {
    reports.iter().fold(Chip::new(4, write_bytes), |chip, it| {
        let (mut outbox, chip) = chip.boot();
        outbox.push_dated(&it.0, it.1).unwrap();
        chip.copy()
    })
}

#[test]
fn no_one_wrong_bit_costs_a_report_or_its_date() {
    for write_bytes in [1, 32] {
        let mut chip = holding(&reports(), write_bytes);
        let last = chip.find(&[14; 14]);
        for at in last / 2048 * 2048..last + 64 {
            chip.bytes[at] ^= 1 << (at % 8);
            let (outbox, _) = chip.boot();
            assert_eq!((outbox.len(), held(&outbox)), (14, reports()), "at {at}");
            chip.bytes[at] ^= 1 << (at % 8);
        }
    }
}

#[test]
fn the_last_dated_report_is_found_on_every_lap_and_past_holes() {
    let (mut outbox, chip) = Chip::new(6, 8).boot();
    for nth in 1..200_u8 {
        let made = u32::from(nth) * u32::from(nth % 23 < 5);
        outbox.push_dated(&[nth; 200], made).unwrap();
        if outbox.len() > 12 {
            outbox.release(1, Default::default()).unwrap();
        }
        let mut holed = chip.copy();
        let at = holed.find(&[nth; 200]);
        holed.wipe(at..at + 9, 0);

        let latest = [u32::MAX, u32::from(nth).saturating_sub(3)];
        for (outbox, latest) in [&outbox, &holed.boot().0].into_iter().zip(latest) {
            let dated = |index| outbox.with_dated_report(index, |_, made| (index, made));
            let mut all = (0..outbox.len()).filter_map(dated);
            let last = all.rfind(|it| (1..=latest).contains(&it.1));
            assert_eq!(outbox.last_dated(latest), last, "{nth}");
        }
    }
}

#[test]
fn the_clock_outlasts_a_boot() {
    let bytes = core::array::from_fn(|at| at as u8);
    let (mut outbox, chip) = holding(&reports(), 8).boot();
    outbox.save_clock(Clock::from_bytes(&bytes)).unwrap();
    assert_eq!(chip.copy().boot().0.clock().to_bytes(), bytes);
}

#[test]
fn a_spell_of_misreads_gives_no_report_without_its_date() {
    let chip = holding(&reports(), 1);
    for (first, byte) in (0..200).flat_map(|it| [(it, 0), (it, 0xff)]) {
        let (outbox, chip) = chip.boot();
        let first = chip.0.borrow().reads + first;
        chip.0.borrow_mut().misread = Some(Misread::Spell(first..first + 3, byte));
        assert!(held(&outbox).iter().all(|it| reports().contains(it)));
    }
}

#[test]
fn a_push_that_a_power_cut_ends_leaves_no_wrong_date_and_costs_no_other_report() {
    for (write_bytes, count) in [1, 32]
        .into_iter()
        .flat_map(|it| [(it, 1), (it, 7), (it, 12)])
    {
        let reports = &reports()[..count + 2];
        let (before, cut, next) = (&reports[..count], &reports[count], &reports[count + 1]);
        let chip = holding(before, write_bytes);
        for power in 1..=66 {
            let (mut outbox, chip) = chip.boot();
            chip.0.borrow_mut().power = power;
            let is_taken = outbox.push_dated(&cut.0, cut.1).is_ok();
            let (mut outbox, chip) = chip.copy().boot();
            outbox.push_dated(&next.0, next.1).unwrap();

            let found = held(&chip.copy().boot().0);
            if found != reports {
                assert!(
                    !is_taken && found.iter().eq(before.iter().chain([next])),
                    "{power}"
                );
            }
        }
    }
}
