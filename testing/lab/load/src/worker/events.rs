//! Performs the events that befall vehicles one by one.
//!
//! A `flap` is the router's doing. A `clock` event has nothing to act on: the library is given monotonic
//! time as an argument, and reads no wall clock.

use check::record::{Seen, Time};
use workload::{Action, Event, Newest, Phase, Step, Target};

use super::Worker;
use crate::assignment::Seat;

pub fn befalls_vehicles(event: &Event) -> bool {
    matches!(
        event.action,
        Action::Link(_)
            | Action::Rebind
            | Action::Offline { .. }
            | Action::Reboot
            | Action::Pace { .. }
    )
}

impl Worker<'_> {
    pub(super) fn take(&mut self, step: Step, zero: Time) {
        let (Target::Vehicle(vehicle), assignment) = (step.target, &self.world.assignment) else {
            return;
        };
        let Some(seat) = assignment.seat(self.number, assignment.address(vehicle)) else {
            return;
        };
        let at = zero + step.at;
        self.catch_up(seat, at);

        let member = &mut self.members[seat as usize];
        match self.world.timeline.event_of(step.run).action {
            Action::Link(settings) => {
                let link = settings.over(self.world.workload.link);
                apply(step, link, &mut member.events.get_or_insert_default().link);
            }
            Action::Pace { factor } => {
                let pace = &mut member.events.get_or_insert_default().pace;
                apply(step, factor, pace);
                member
                    .schedule
                    .set_pace(pace.current().copied().unwrap_or(1.0), step.at);
            }
            Action::Offline { backlog, urgent } => {
                member.has_backlog = true;
                self.go_or_return(seat, step, backlog, at);
                if urgent
                    && step.phase == Phase::Undo
                    && self.members[seat as usize].starts.is_none()
                {
                    self.make_urgent_report(seat, at);
                }
                self.members[seat as usize].note_if_caught_up();
            }
            Action::Rebind => member.rebind(),
            Action::Reboot => self.reboot(seat, at),
            ref other => unreachable!("{other:?} does not befall vehicles"),
        }
        self.set_alarm(seat);
    }

    fn go_or_return(&mut self, seat: Seat, step: Step, backlog: u32, at: Time) {
        let member = &mut self.members[seat as usize];
        let (was_offline, has_started) = (member.is_offline(), member.starts.is_none());
        apply(step, (), &mut member.events.get_or_insert_default().offline);
        match (was_offline, member.is_offline()) {
            (false, true) => self.record.vehicle(at, member.number, &Seen::Offline),
            (true, false) => {
                self.record.vehicle(at, member.number, &Seen::Online);
                member.rebind();
            }
            _ => {}
        }
        if step.phase == Phase::Undo && has_started {
            let period = self.world.workload.group_of(member.number).period;
            member.vehicle.backdate(period * backlog);
            (0..backlog).for_each(|_| self.make_report(seat, at));
        }
    }

    fn reboot(&mut self, seat: Seat, at: Time) {
        // A reboot consumes the vehicle, so it leaves its seat for a moment.
        let member = self
            .members
            .swap_remove(seat as usize)
            .rebooted(self.world.workload);
        self.record.vehicle(at, member.number, &Seen::Rebooted);
        let last = self.members.len();
        self.members.push(member);
        self.members.swap(seat as usize, last);
    }
}

fn apply<T>(step: Step, effect: T, active: &mut Newest<T>) {
    match step.phase {
        Phase::Begin => active.begin(step.run, effect),
        _ => active.undo(step.run),
    }
}
