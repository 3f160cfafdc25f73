//! A report's way through a worker: it falls due, is sent across the link, and its ack comes back.

use std::time::Duration;

use check::record::{Datagram, Key, Packet, Seen, Time};
use vehicle::{Event, Path, Sent, Transmit};
use wire::{MAX_DATAGRAM_BYTES, MAX_REPORT_BYTES, Outcome};

use super::Worker;
use crate::{
    assignment::Seat,
    decoder::AckKey,
    link::{Fate, Way},
    outbox::CountingOutbox,
};

impl Worker<'_> {
    pub(super) fn on_alarm(&mut self, seat: Seat) {
        let now = Time::now();
        let next_step = self
            .next_step
            .filter(|_| self.members[seat as usize].has_steps);
        self.catch_up(seat, next_step.map_or(now, |step| step.min(now)));
        self.transmit_or_put_off(seat, now);
    }

    fn next_in_schedule(&self, seat: Seat) -> Option<Time> {
        let member = &self.members[seat as usize];
        let scheduled = member
            .starts
            .or_else(|| member.schedule.next(self.world.workload));
        self.zero.zip(scheduled).map(|(zero, at)| zero + at)
    }

    pub(super) fn set_alarm(&mut self, seat: Seat) {
        let (member, scheduled) = (&self.members[seat as usize], self.next_in_schedule(seat));
        // `Time` counts whole microseconds, and to round down would wake the vehicle too soon.
        let deadline = member
            .vehicle
            .next_deadline()
            .map(|at| self.origin + at + Duration::from_micros(1));
        self.wheel
            .set(seat, scheduled.into_iter().chain(deadline).min());
    }

    /// Starts the vehicle, and gives it its reports, as far as its schedule has got by `until`.
    pub(super) fn catch_up(&mut self, seat: Seat, until: Time) {
        let (Some(zero), workload) = (self.zero, self.world.workload) else {
            return;
        };
        let member = &mut self.members[seat as usize];
        if member
            .starts
            .take_if(|starts| zero + *starts <= until)
            .is_some()
        {
            member.vehicle.connect();
        }
        while let member = &mut self.members[seat as usize]
            && let Some(due) = member
                .schedule
                .next(workload)
                .map(|at| zero + at)
                .filter(|&due| due <= until)
        {
            member.schedule.advance(workload, member.number);
            self.make_report(seat, due);
        }
    }

    pub(super) fn make_report(&mut self, seat: Seat, due: Time) {
        let member = &mut self.members[seat as usize];
        let (counter, buffer) = (
            member.vehicle.outbox().counters().end,
            &mut [0; MAX_REPORT_BYTES],
        );
        let report = self.world.workload.payload(member.number, counter, buffer);
        member
            .vehicle
            .push_at(report, due.since(self.origin))
            .expect("a workload's report fits, and the outbox is never full");

        let lag = Time::now().since(due);
        self.record.vehicle(
            due,
            member.number,
            &Seen::Due {
                lag_us: micros(lag),
            },
        );
        self.tally.worst_lag = self.tally.worst_lag.max(lag);
        self.tally.due += 1;
        self.unacknowledged += 1;
    }

    pub(super) fn make_urgent_report(&mut self, seat: Seat, due: Time) {
        let (member, workload) = (&mut self.members[seat as usize], self.world.workload);
        if member.vehicle.urgent_outbox().is_none() {
            let outbox = CountingOutbox::urgent(workload, member.number);
            member
                .vehicle
                .set_urgent_outbox(outbox)
                .expect("it cannot fail");
        }
        let counter = member
            .vehicle
            .urgent_outbox()
            .map_or(0, |it| it.counters().end);
        let buffer = &mut [0; MAX_REPORT_BYTES];
        let report = workload.payload(member.number, counter, buffer);
        member
            .vehicle
            .push_urgent(report, due.since(self.origin))
            .expect("it fits");
        self.record.vehicle(due, member.number, &Seen::UrgentDue);
        self.tally.due += 1;
        self.unacknowledged += 1;
    }

    fn transmit_or_put_off(&mut self, seat: Seat, now: Time) {
        let member = &self.members[seat as usize];
        let is_due = |at| at <= now.since(self.origin);
        match member.chore() {
            Some(chore) if member.vehicle.next_deadline().is_some_and(is_due) => {
                self.put_off.push(seat, chore, now);
                // Its reports still fall due on time.
                self.wheel.set(seat, self.next_in_schedule(seat));
            }
            _ => self.transmit(seat, now),
        }
    }

    pub(super) fn transmit(&mut self, seat: Seat, now: Time) {
        let buffer = &mut [0; MAX_DATAGRAM_BYTES];
        while let vehicle = &mut self.members[seat as usize].vehicle
            && let Some(Transmit { len, sent, path }) =
                vehicle.poll_transmit(now.since(self.origin), &mut self.entropy, buffer)
        {
            self.send(seat, sent, path, &buffer[..len], now);
        }
        self.set_alarm(seat);
    }

    fn send(&mut self, seat: Seat, sent: Sent, path: Path, datagram: &[u8], now: Time) {
        let member = &mut self.members[seat as usize];
        let (from, place) = (member.open(path), path.address);
        if member.last_way.replace((from.port(), place)) != Some((from.port(), place))
            && let Some(server) = (self.world.routes).calm_receiver(from, place, &mut self.chance)
        {
            let seen = Seen::Aimed(server.site, server.number);
            self.record.vehicle(now, member.number, &seen);
        }
        let way = Way::ToRouter {
            from,
            place,
            is_bulk: member.has_backlog && !member.has_urgent(),
        };
        let fate = self.cross_link(seat, way, datagram, now);

        let elapsed = self.elapsed(now);
        let member = &mut self.members[seat as usize];
        let bytes = datagram.len() as u16;
        let (seen, ack_key) = match sent {
            Sent::Hello => (Seen::Hello { bytes }, None),
            Sent::Packet { header, expected } => {
                let packet = Packet {
                    key: Key::new(header.epoch, header.ticket),
                    number: header.packet_number.into(),
                    first_seq: expected.span().first,
                    reports: expected.reports,
                    bytes,
                    transit_us: micros(fate.delays().min().unwrap_or_default()),
                };
                let secret = member
                    .vehicle
                    .ack_key(&header)
                    .expect("it has just used this key");
                (
                    Seen::Sent(packet),
                    Some(AckKey {
                        name: packet.key,
                        secret,
                        expected,
                    }),
                )
            }
        };
        self.record.vehicle(now, member.number, &seen);
        self.attackers
            .overhear(elapsed, member.number, datagram, ack_key.as_ref());
        if let Some(key) = ack_key.filter(|_| fate != Fate::default()) {
            member.decoder.on_packet(key, datagram, now);
        }
    }

    /// A server's datagram has come from the router, to the far end of the link.
    pub(super) fn on_reply(&mut self, seat: Seat, way: Way, datagram: &[u8]) {
        let (member, now) = (&mut self.members[seat as usize], Time::now());
        let seen = Seen::Reply(
            Datagram::new(datagram),
            member.decoder.read(datagram, &member.vehicle, now),
        );
        self.record.vehicle(now, member.number, &seen);
        self.cross_link(seat, way, datagram, now);
    }

    fn cross_link(&mut self, seat: Seat, way: Way, datagram: &[u8], now: Time) -> Fate {
        let member = &self.members[seat as usize];
        let link = member.link(self.world.workload);
        if member.is_offline() || datagram.len() > link.mtu {
            return Fate::default();
        }
        let fate = Fate::draw(link, &mut self.chance);
        if fate.delays().next().is_none() {
            self.record.vehicle(now, member.number, &Seen::Lost);
        }
        for delay in fate.delays() {
            if delay.is_zero() {
                self.arrive(way, datagram);
            } else {
                self.in_flight.push(now + delay, way, datagram);
            }
        }
        fate
    }

    pub(super) fn arrive(&mut self, way: Way, datagram: &[u8]) {
        match way {
            Way::ToRouter {
                from,
                place,
                is_bulk,
            } => {
                let front = if is_bulk {
                    &mut self.bulk_front
                } else {
                    &mut self.front
                };
                front.push(from, self.world.routes.address(place, is_bulk), datagram);
            }
            Way::ToVehicle { seat, place, at } => {
                let member = &self.members[seat as usize];
                if let Some(port) = member.port_at(at).filter(|_| !member.is_offline()) {
                    self.deliver(
                        seat,
                        Path {
                            address: place,
                            port,
                        },
                        datagram,
                    );
                }
            }
        }
    }

    fn deliver(&mut self, seat: Seat, path: Path, datagram: &[u8]) {
        let (member, now) = (&mut self.members[seat as usize], Time::now());
        let event = member.vehicle.handle_datagram_on(
            Some(path),
            now.since(self.origin),
            &mut self.entropy,
            datagram,
        );
        match event.expect("the outbox cannot fail") {
            Event::Welcomed { .. } => {
                self.record.vehicle(now, member.number, &Seen::Welcomed);
                self.tally.handshakes += 1;
            }
            Event::Acked(acked) if !acked.released.is_empty() => {
                if let Ok(wire::Datagram::Welcome(_)) = wire::Datagram::parse(datagram)
                    && let Outcome::Saved { position, .. } = acked.outcome
                {
                    let seen = Seen::WelcomedAt(position);
                    self.record.vehicle(now, member.number, &seen);
                }
                let reports = member.vehicle.outbox().counters().start;
                self.record
                    .vehicle(now, member.number, &Seen::Acked { reports });
                if acked.was_urgent {
                    let seen = Seen::UrgentAcked { after: reports };
                    self.record.vehicle(now, member.number, &seen);
                }
                member.note_if_caught_up();
                self.tally.acked += acked.released.end - acked.released.start;
                self.unacknowledged -= acked.released.end - acked.released.start;
            }
            _ => {}
        }
        if !member.has_connected && member.vehicle.is_connected() {
            member.has_connected = true;
            self.world
                .assignment
                .session(member.number)
                .get_or_init(|| member.vehicle.session());
            self.connected += 1;
        }
        self.transmit_or_put_off(seat, now);
    }
}

fn micros(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}
