//! How much the outbox reads.

use std::time::Duration;

use wrenfield_vehicle::{Outbox, Position, Vehicle};

use crate::{chip::Chip, group::Group};

#[test]
fn a_backlog_takes_no_more_reads_for_having_many_reports_in_flight() {
    let [narrow, wide] = [2, 100].map(|in_flight| {
        let (mut outbox, chip) = Chip::new(40, 1).boot();
        (0..400).for_each(|_| outbox.push(&[7; 50]).unwrap());
        let before = chip.0.borrow().reads;
        for next in 1..=200 {
            outbox.with_report(in_flight, |_| ()).unwrap();
            let hash = [0; _];
            outbox.release(1, Position { next, hash }).unwrap();
        }
        chip.0.borrow().reads - before
    });
    assert!(wide < 2 * narrow, "{wide} reads against {narrow}");
}

/// Bug 2353.
#[test]
fn a_boots_first_date_takes_fewer_reads_than_the_boot_however_many_reports_are_undated_or_lost() {
    let (mut outbox, chip) = Chip::new(40, 1).boot();
    (0..1500).for_each(|_| outbox.push(&[7; 20]).unwrap());
    let mut chip = chip.copy();
    chip.wipe(20 * 2048..21 * 2048, 0);
    let (outbox, chip) = chip.boot();
    let booting = chip.0.borrow().reads;

    let credentials = Group::new(1, Duration::from_secs(3600)).enroll();
    let mut vehicle = Vehicle::new(credentials, outbox);
    vehicle.push_at(b"north", Duration::ZERO).unwrap();

    let pushing = chip.0.borrow().reads - booting;
    assert!(pushing < booting, "{pushing} reads against {booting}");
}
