//! How much the outbox reads.

use wrenfield_vehicle::{Outbox, Position};

use crate::chip::Chip;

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
