//! Two small outboxes, reports that are nearly all alike, and power cuts, with holding, packing and ages.

use std::{collections::BTreeSet, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::MAX_DATAGRAM_BYTES;
use wrenfield_vehicle::{Event, FlashOutbox, PushError, Vehicle};

use crate::{
    chip::{Chip, Shared},
    group::Group,
};

struct Tracker {
    group: Group,
    vehicle: Vehicle<FlashOutbox<Shared>>,
    /// The ordinary outbox's, and the urgent one's.
    chips: [Shared; 2],
    /// Likewise, each with whether its push failed, so that it need not arrive.
    pushed: [Vec<(Vec<u8>, bool)>; 2],
    now: Duration,
    rng: ChaCha8Rng,
    was_renumbered: bool,
}

impl Tracker {
    fn new(seed: u64) -> Self {
        let mut group = Group::new(1, Duration::from_secs(3600));
        let mut tracker = Self {
            vehicle: Vehicle::new(group.enroll(), Chip::new(4, 8).boot().0),
            group,
            chips: [4 + seed as u32 % 3, 4].map(|it| Chip::new(it, 8).powered()),
            pushed: Default::default(),
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            was_renumbered: false,
        };
        tracker.reboot();
        tracker
    }

    fn reboot(&mut self) {
        let [ordinary, urgent] = self.chips.each_ref().map(|it| it.copy().boot());
        self.vehicle = Vehicle::new(self.group.enroll(), ordinary.0);
        self.vehicle.set_urgent_outbox(urgent.0).unwrap();
        self.chips = [ordinary.1, urgent.1];
        let hold = Duration::from_secs(self.rng.random_range(0..2));
        self.vehicle.hold_for(hold);
    }

    fn push(&mut self, is_urgent: bool) {
        let report = vec![self.rng.random_range(0..2); 300];
        let pushed = match is_urgent {
            true => self.vehicle.push_urgent(&report, self.now),
            false => self.vehicle.push_at(&report, self.now),
        };
        if !matches!(pushed, Err(PushError::Full)) {
            self.pushed[usize::from(is_urgent)].push((report, pushed.is_err()));
        }
        self.reboot_if_cut();
    }

    fn reboot_if_cut(&mut self) -> bool {
        let is_cut = self.chips.iter().any(|it| it.0.borrow().power <= 1);
        if is_cut {
            self.reboot();
        }
        is_cut
    }

    fn step(&mut self, loss: f64) {
        self.now += Duration::from_millis(300);
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let transmit = (self.vehicle).poll_transmit(self.now, &mut self.rng, &mut buffer);
        let is_lost = self.reboot_if_cut() || self.rng.random_bool(loss);
        let Some(transmit) = transmit.filter(|_| !is_lost) else {
            return;
        };
        for reply in self.group.receive(&buffer[..transmit.len], self.now) {
            if !self.rng.random_bool(loss) {
                let event = (self.vehicle).handle_datagram(self.now, &mut self.rng, &reply);
                self.was_renumbered |=
                    matches!(event, Ok(Event::Acked(it)) if it.renumbered.is_some());
                self.reboot_if_cut();
            }
        }
    }

    /// As a map finds it.
    fn newest(&self) -> &[u8] {
        let session = &self.group.session;
        let making = wire::Making {
            age_s: 0,
            overtaken_by: session.made.last().unwrap().1,
        };
        &session.saved[session.saved.len() - 1 - making.places_back() as usize]
    }

    /// Whether the group has the reports of both kinds, each kind in its order, and no others.
    fn is_all_saved_once(&self) -> bool {
        let advanced = |mut counts: [usize; 2], kind: usize| {
            counts[kind] += 1;
            counts
        };
        let pass_over_failures = |mut ways: BTreeSet<[usize; 2]>| {
            for (kind, pushed) in self.pushed.iter().enumerate() {
                for mut counts in ways.clone() {
                    while let Some((_, true)) = pushed.get(counts[kind]) {
                        counts = advanced(counts, kind);
                        ways.insert(counts);
                    }
                }
            }
            ways
        };
        let mut ways = pass_over_failures([[0, 0]].into());
        for saved in &self.group.session.saved {
            let steps = ways.iter().flat_map(|&counts| [(counts, 0), (counts, 1)]);
            let fitting = steps.filter(|&(counts, kind)| {
                (self.pushed[kind].get(counts[kind])).is_some_and(|it| it.0 == *saved)
            });
            ways = pass_over_failures(fitting.map(|(it, kind)| advanced(it, kind)).collect());
        }
        ways.contains(&self.pushed.each_ref().map(Vec::len))
    }
}

#[test]
fn every_report_that_was_taken_is_saved_once_through_losses_and_power_cuts() {
    let fault = |seed| {
        let mut tracker = Tracker::new(seed);
        for turn in 0..400 {
            match tracker.rng.random_range(0..20) {
                0..2 => {
                    let chip = &tracker.chips[tracker.rng.random_range(..2_usize)];
                    chip.0.borrow_mut().power = tracker.rng.random_range(2..3000);
                }
                2..4 => tracker.push(true),
                4..9 => tracker.push(false),
                _ => tracker.step([0.2, 0.2, 1.0][turn / 50 % 3]),
            }
        }
        (tracker.chips.iter()).for_each(|it| it.0.borrow_mut().power = usize::MAX);
        (0..1000).for_each(|_| tracker.step(0.0));
        let faults = [
            (tracker.vehicle.pending() > 0, "stuck"),
            (tracker.was_renumbered, "renumbered"),
            (!tracker.is_all_saved_once(), "not saved once"),
        ];
        Some((seed, faults.into_iter().find(|it| it.0)?.1))
    };
    assert_eq!(Vec::from_iter((0..200).filter_map(fault)), []);
}

/// Bug 2246.
#[test]
fn a_power_cut_in_an_urgent_reports_ack_leaves_the_newest_of_its_second_the_newest() {
    let cuts = (2..3000).step_by(47).flat_map(|it| [(0, it), (1, it)]);
    for ((chip, power), after) in cuts.flat_map(|it| [(it, 0), (it, 1)]) {
        let mut tracker = Tracker::new(2);
        tracker.push(false);
        (0..20).for_each(|_| tracker.step(0.0));
        let (vehicle, now) = (&mut tracker.vehicle, tracker.now);
        (0..2).for_each(|it| vehicle.push_at(&[it; 900], now).unwrap());
        vehicle.push_urgent(b"alarm", now).unwrap();
        (0..after).for_each(|_| vehicle.push_at(b"all clear", now).unwrap());
        tracker.chips[chip].0.borrow_mut().power = power;
        (0..100).for_each(|_| tracker.step(0.0));

        assert_eq!(tracker.group.session.saved.len(), 4 + after);
        let expected = [&b"alarm"[..], b"all clear"][after];
        assert!(tracker.newest() == expected, "{chip} {power} {after}");
    }
}

/// It has had a report saved, and then three with no time are waiting.
fn with_an_undated_backlog() -> Tracker {
    let mut tracker = Tracker::new(2);
    tracker.push(true);
    (0..20).for_each(|_| tracker.step(0.0));
    (0..3).for_each(|it| tracker.vehicle.push(&[it + 10; 900]).unwrap());
    tracker
}

/// Bug 2351.
#[test]
fn undated_reports_that_follow_a_power_cut_in_an_urgent_push_are_newer() {
    for power in (2..1000).step_by(13) {
        let mut tracker = with_an_undated_backlog();
        tracker.chips[1].0.borrow_mut().power = power;
        let _ = tracker.vehicle.push_urgent(b"alarm", tracker.now);
        tracker.reboot();
        tracker.vehicle.push(b"all clear").unwrap();
        tracker.reboot();
        (0..100).for_each(|_| tracker.step(0.0));
        assert!(tracker.newest() == b"all clear", "{power}");
    }
}

/// Bug 2351.
#[test]
fn those_that_came_before_it_are_not() {
    for (power, is_second) in (2..1000)
        .step_by(13)
        .flat_map(|it| [(it, false), (it, true)])
    {
        let mut tracker = with_an_undated_backlog();
        if is_second {
            (tracker.vehicle.push_urgent(b"first", tracker.now)).unwrap();
            tracker.vehicle.push(&[13; 900]).unwrap();
        }
        tracker.chips[1].0.borrow_mut().power = power;
        let _ = tracker.vehicle.push_urgent(b"alarm", tracker.now);
        tracker.reboot();
        (0..100).for_each(|_| tracker.step(0.0));
        let is_saved = tracker.group.session.saved.contains(&b"alarm".to_vec());
        assert!(is_saved || power < 100, "{power}");
        assert!(
            !is_saved || tracker.newest() == b"alarm",
            "{power} {is_second}"
        );
    }
}

/// Bug 2381.
#[test]
fn the_newest_is_found_after_a_power_cut_in_an_urgent_reports_ack_and_another_boot() {
    let cuts = (2..3000).step_by(47).flat_map(|it| [(0, it), (1, it)]);
    for ((chip, power), after) in cuts.flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut tracker = with_an_undated_backlog();
        (tracker.vehicle.push_urgent(b"alarm", tracker.now)).unwrap();
        let cut = tracker.chips[chip].clone();
        cut.0.borrow_mut().power = power;
        while tracker.vehicle.pending() > 3 && cut.0.borrow().power > 1 {
            tracker.step(0.0);
        }
        tracker.reboot();
        if after > 0 {
            tracker.vehicle.push(b"all clear").unwrap();
        }
        if after > 1 {
            (tracker.vehicle.push_urgent(b"again", tracker.now)).unwrap();
        }
        tracker.reboot();
        (0..100).for_each(|_| tracker.step(0.0));
        let expected = [&b"alarm"[..], b"all clear", b"again"][after];
        assert!(tracker.newest() == expected, "{chip} {power} {after}");
    }
}

/// Bug 2381.
#[test]
fn so_it_is_after_a_lost_report_is_given_up_and_another_boot() {
    for steps in 0..20 {
        let mut tracker = with_an_undated_backlog();
        (tracker.vehicle.push_urgent(b"alarm", tracker.now)).unwrap();
        tracker.vehicle.push(&[20; 900]).unwrap();
        let at = tracker.chips[0].copy().find(&[10; 900]);
        tracker.chips[0].0.borrow_mut().wipe(at..at + 9, 0);
        (0..steps).for_each(|_| tracker.step(0.0));
        tracker.reboot();
        (0..100).for_each(|_| tracker.step(0.0));
        assert!(tracker.newest() == [20; 900], "{steps}");
    }
}

/// Bug 1043.
#[test]
fn so_it_is_if_the_ordinary_flash_takes_no_write_from_an_urgent_reports_ack_until_a_power_cut() {
    for (before, after) in (0..6).flat_map(|it| [(it, 0), (it, 3)]) {
        let mut tracker = Tracker::new(2 + 3 * before);
        tracker.push(false);
        (0..20).for_each(|_| tracker.step(0.0));
        (0..=before + after).for_each(|nth| tracker.push(nth == before));
        tracker.chips[0].0.borrow_mut().is_locked = true;
        (0..100).for_each(|_| tracker.step(0.0));
        assert_eq!(tracker.vehicle.pending(), 0);

        tracker.reboot();
        tracker.push(false);
        tracker.push(true);
        (0..100).for_each(|_| tracker.step(0.0));
        assert!(
            !tracker.was_renumbered && tracker.is_all_saved_once(),
            "{before} {after}"
        );
    }
}

/// Bug 1043.
#[test]
fn so_it_is_if_the_ordinary_flash_takes_no_write_through_several_urgent_reports() {
    for (urgent, ordinary) in (2..5).flat_map(|it| [(it, 0), (it, 5)]) {
        let mut tracker = Tracker::new(2);
        tracker.push(false);
        (0..20).for_each(|_| tracker.step(0.0));
        (0..ordinary).for_each(|_| tracker.push(false));
        tracker.chips[0].0.borrow_mut().is_locked = true;
        for _ in 0..urgent {
            tracker.push(true);
            (0..100).for_each(|_| tracker.step(0.0));
        }
        assert_eq!(tracker.vehicle.pending(), 0);

        tracker.reboot();
        tracker.push(false);
        (0..100).for_each(|_| tracker.step(0.0));
        assert!(!tracker.was_renumbered && tracker.is_all_saved_once());
    }
}

/// Bug 3151.
#[test]
fn an_urgent_report_whose_place_could_not_be_stored_is_saved_once_if_the_power_fails_at_its_ack() {
    for power in (2..6000).step_by(53) {
        let mut tracker = Tracker::new(2);
        tracker.push(true);
        tracker.chips[1].0.borrow_mut().is_locked = true;
        while tracker.group.session.saved.is_empty() {
            tracker.step(0.0);
        }
        tracker.reboot();
        tracker.chips[1].0.borrow_mut().power = power;
        (0..100).for_each(|_| tracker.step(0.0));
        assert!(tracker.is_all_saved_once(), "{power}");
    }
}
