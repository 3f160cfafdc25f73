//! The packets that await an answer, and when more may be sent.
//!
//! A shard saves only the next report in sequence. After a loss the vehicle tries to fill the [gap](gaps) alone. Failing that
//! it goes back, and sends again from the first report that is not acknowledged.
//! With a backlog that wastes a whole window. If that is more than got through, then for a while each packet gets a twin
//! with the same reports: on a fast, lossy link that is several times quicker, for about as many bytes.

mod gaps;
mod late;

use core::{mem, ops::RangeInclusive, time::Duration};

use rand::Rng;
use wire::{BusyReason, Epoch, Expected, Outcome, Position};

use crate::{
    Path, Paths,
    collections::{Boxed, List, MAX_IN_FLIGHT, MAX_REMEMBERED, append},
    copies::Copies,
    crowding::Crowding,
    mtu::Mtu,
    paths::Steering,
    timing::{Backoff, FORGOTTEN_AFTER, HANDSHAKE_AFTER, PATIENT_WAIT, RoundTrip, up_to},
    window::{Load, Window},
};

/// A gap among fewer packets than this wasted too little to be worth insuring against.
const TWINS_FROM_IN_FLIGHT: usize = 4;
/// Twins pay only at losses above 1%, so they stop after this many and must be earned again.
const TWINS_AFTER_GAP: u8 = 200;
/// On a full link a twin takes another packet's place, so each sign of that ends this many.
const TWINS_ENDED_BY_A_QUEUE: u8 = 16;
/// A full uplink loses no acks. So for this many after one goes missing, gaps are put down to chance.
const LOSSY_FOR_ACKS: u8 = 8;
const SPARING_AFTER_BUSY: Duration = Duration::from_secs(2);
/// A packet's ack key ends this long after it was sent. So one that has leaked is of no use 10 s after a rekey, even
/// to someone who keeps that rekey from the vehicle. Servers give up on a packet then too.
const ACK_KEY_LIFE: Duration = Duration::from_secs(10);

pub(crate) struct Flight {
    /// Oldest first. The first `abandoned` are no longer waited for, but are remembered so that a
    /// late answer still opens.
    packets: List<Packet>,
    abandoned: usize,
    window: Window,
    twins_left: u8,
    /// For how many more acks the link counts as one that loses packets without being full.
    lossy_for: u8,
    /// Packets that were saved without a twin, in the last two runs between gaps. The latest is last.
    runs: [u8; 2],
    /// The next packet is to repeat the last one's reports. Twins count against the window.
    twin_is_due: bool,
    /// Whether any packet has a role in a gap.
    is_filling: bool,
    crowding: Crowding,
    pub mtu: Mtu,
    pub steering: Steering,
    copies: Copies,
    overtaken: Option<Boxed<late::Overtaken>>,
    /// The echoes of the last two packets to go home. Their hints count even if another address has answered first.
    last_home: [u64; 2],
    /// The last preface to be answered: its short sequence number, how many reports it told of, and its path.
    prefaced: (u16, u8, Path),
    round_trip: RoundTrip,
    silence: Backoff,
    refusals: Backoff,
    /// Gaps since a report was last saved. If going back has failed once, the same flight might fail for ever.
    gaps: u8,
    /// While packets are in flight, when to give up on them. Otherwise, the end of a pause of its own choosing.
    timer: Duration,
    /// The end of the pause that a server asked for. Only an urgent report cuts it short.
    retry_at: Duration,
    /// Until then it waits for home to object.
    pub lease_at: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct Packet {
    pub epoch: Epoch,
    pub expected: Expected,
    /// The end of its tag, which a hint repeats.
    pub echo: u64,
    pub bytes: u16,
    /// What it would have taken unpacked. The window counts these, since they are what it costs the group.
    pub plain_bytes: u16,
    pub sent_at: Duration,
    pub path: Path,
    /// No packet had gone unanswered when it was sent.
    pub is_first_try: bool,
    /// Every report before its first had been acknowledged, so the shard can have no gap before it.
    pub leads: bool,
    /// Its last report is an urgent one, so its end is not one that the outbox leads to.
    pub is_urgent: bool,
    /// It has a single report, which no other packet would carry in fewer bytes.
    pub is_lone: bool,
    /// If it is a preface, to how many reports.
    pub prefaces: u8,
    /// Only its first answer says how long the way is.
    pub was_answered: bool,
    /// A Busy for it has been obeyed, so copies of that ack cannot keep the vehicle quiet.
    pub was_refused: bool,
    pub load: Load,
    pub role: gaps::Role,
}

impl Packet {
    /// With nothing special about it.
    pub fn new(
        epoch: Epoch,
        expected: Expected,
        echo: u64,
        bytes: usize,
        path: Path,
        sent_at: Duration,
    ) -> Self {
        Self {
            epoch,
            expected,
            echo,
            bytes: bytes as u16,
            plain_bytes: bytes as u16,
            sent_at,
            path,
            is_first_try: true,
            leads: false,
            is_urgent: false,
            is_lone: false,
            prefaces: 0,
            was_answered: false,
            was_refused: false,
            load: Load::default(),
            role: gaps::Role::default(),
        }
    }
}

/// A packet that has been answered.
pub(crate) struct Answered {
    pub packet: Packet,
    index: usize,
    /// If not, the vehicle has already gone back, and bad news about it is stale.
    pub was_in_flight: bool,
    /// The ack's key had ended, so nothing in it may be believed.
    pub is_too_late: bool,
}

impl Flight {
    pub fn new() -> Self {
        Self {
            packets: List::new(),
            abandoned: 0,
            window: Window::NEW,
            twins_left: 0,
            lossy_for: 0,
            runs: [u8::MAX, 0],
            twin_is_due: false,
            is_filling: false,
            crowding: Crowding::default(),
            mtu: Mtu::default(),
            steering: Steering::new(Paths::AS_IN_0_3),
            copies: Copies::default(),
            overtaken: None,
            last_home: [0; 2],
            prefaced: (0, 0, Path::HOME),
            round_trip: RoundTrip::default(),
            silence: Backoff::NONE,
            refusals: Backoff::NONE,
            gaps: 0,
            timer: Duration::ZERO,
            retry_at: Duration::ZERO,
            lease_at: Duration::ZERO,
        }
    }

    /// When another packet may be sent, or `None` if that waits on an answer.
    pub fn room_at(&self) -> Option<Duration> {
        Some(self.window_opens_at()?.max(self.lease_at))
    }

    fn window_opens_at(&self) -> Option<Duration> {
        if self.is_empty() {
            return Some(self.timer.max(self.retry_at));
        }
        if self
            .packets
            .last()
            .is_some_and(|it| it.prefaces > 0 && !self.is_prefaced(it.expected.end.next, it.path))
        {
            return None;
        }
        // Until a packet gets through, a second would only add to whatever stopped the first.
        let probing = self.silence != Backoff::NONE
            || self.copies.count > 0
            || self.refusals != Backoff::NONE
            || self.gaps > 1
            || self.is_sparing()
            || self.awaits_a_welcome()
            || self.mtu.is_testing();
        let full = self.in_flight().len() >= MAX_IN_FLIGHT || self.bytes() >= self.window.bytes();
        if self.missing().is_some() {
            return Some(self.retry_at);
        }
        let last = self.packets.last().filter(|it| it.load.in_flight > 0);
        let paced_at = last.map(|it| it.sent_at + self.window.spacing(it.plain_bytes));
        (!probing && !full).then_some(self.retry_at.max(paced_at.unwrap_or_default()))
    }

    /// A group that has lately been busy pays for each packet, so one that was not full is answered before the next goes.
    fn is_sparing(&self) -> bool {
        let spares = |last: &Packet| {
            last.load.in_flight == 0 && last.sent_at < self.retry_at + SPARING_AFTER_BUSY
        };
        !self.retry_at.is_zero() && self.packets.last().is_some_and(spares)
    }

    /// While acks come too late, each round costs a handshake. So new reports share the next round's packet.
    fn awaits_a_welcome(&self) -> bool {
        let is_caught_up = |last: &Packet| last.load.in_flight == 0;
        self.round_trip.queued() > ACK_KEY_LIFE && self.packets.last().is_some_and(is_caught_up)
    }

    /// Only the server that had the preface keeps it, and another path may lead to another server.
    pub fn is_prefaced(&self, seq: u64, path: Path) -> bool {
        let (first, count, taken) = self.prefaced;
        (seq as u16).wrapping_sub(first) < count.into() && path == taken
    }

    pub fn timeout_at(&self) -> Option<Duration> {
        let at = self.copy_at().map_or(self.timer, |at| at.min(self.timer));
        (!self.is_empty()).then_some(at)
    }

    /// Whether a packet has timed out since the last answer.
    pub fn is_unanswered(&self) -> bool {
        self.silence != Backoff::NONE
    }

    pub fn is_empty(&self) -> bool {
        self.abandoned == self.packets.len()
    }

    /// The sequence number that the next packet should start at, if any is in flight.
    pub fn resume_at(&self) -> Option<u64> {
        if let Some(missing) = self.missing() {
            return Some(missing.start);
        }
        let last = self.in_flight().next_back()?.expected.span().range();
        Some(if self.is_filling {
            self.furthest()?
        } else if self.twin_is_due {
            last.start
        } else {
            last.end
        })
    }

    pub fn remembered(&self) -> &[Packet] {
        &self.packets
    }

    /// The furthest position among `seqs` at which some packet ends.
    pub fn last_end_within(&self, seqs: RangeInclusive<u64>) -> Option<Position> {
        let packets = self.packets.iter().filter(|packet| !packet.is_urgent);
        let ends = packets.map(|packet| packet.expected.end);
        ends.filter(|end| seqs.contains(&end.next))
            .max_by_key(|end| end.next)
    }

    pub fn round_trip(&self) -> RoundTrip {
        self.round_trip
    }

    fn retries(&self) -> u8 {
        self.silence.count().wrapping_add(self.copies.count)
    }

    /// The next packet's path, on which its contents depend, and the steering that [`sent`](Self::sent) is to be given with it.
    pub fn steer(&self, now: Duration, rng: &mut impl Rng) -> (Path, Steering) {
        let mut steering = self.steering;
        // A test of length says nothing if it goes to an address that is dark.
        let is_pinned = self.mtu.is_testing() && steering.is_home_dark();
        let retries = self.retries() * u8::from(!is_pinned);
        (steering.packet_path(retries, now, rng), steering)
    }

    pub fn sent(
        &mut self,
        mut packet: Packet,
        steering: &Steering,
        has_backlog: bool,
        rng: &mut impl Rng,
    ) {
        self.steering = *steering;
        packet.is_first_try = self.retries() == 0;
        if packet.path.address == 0 && self.steering.paths().addresses > 1 {
            self.last_home = [packet.echo, self.last_home[0]];
        }
        // The vehicle may since have moved to a slower radio.
        if self.packets.is_empty() && self.round_trip.age(packet.sent_at) > ACK_KEY_LIFE {
            self.window = Window::NEW;
        }
        if self.round_trip.age(packet.sent_at) > FORGOTTEN_AFTER {
            self.crowding = Crowding::default();
            if self.packets.is_empty() {
                self.round_trip.limit_queue(Duration::ZERO);
            }
        }
        packet.role = self.take_role(packet.expected.end.next);
        packet.load = Load {
            in_flight: u32::from(has_backlog) * (self.bytes() + u32::from(packet.plain_bytes)),
            was_alone: self.packets.is_empty() || self.window.is_resting(),
        };
        let is_twin = self.twin_is_due && !self.is_empty();
        self.twin_is_due = !is_twin && has_backlog && self.twins_left > 0;
        self.twins_left -= u8::from(self.twin_is_due);
        if self.is_empty() {
            // Each copy after the first has had its turn at the back-off.
            let mut failures = self.silence;
            (1..self.copies.count).for_each(|_| failures.fail());
            let mut wait = failures.wait_in_silence(self.round_trip.timeout(), rng);
            wait = (wait.max(self.round_trip.least_wait(rng)))
                .max(self.steering.patience_with(packet.path));
            let has_room = !has_backlog && !packet.is_urgent && packet.expected.reports > 0;
            if has_room && self.crowding.is_crowded() {
                wait = wait.max(PATIENT_WAIT + up_to(PATIENT_WAIT / 4, rng));
            }
            self.timer = packet.sent_at + wait.max(self.round_trip.slow() * 5 / 4);
        }
        if self.packets.len() == MAX_REMEMBERED {
            self.remove(0);
        }
        append(&mut self.packets, packet);
    }

    pub fn check_timeout(&mut self, now: Duration) {
        if (self.copy_at()).is_some_and(|at| at <= now && now < self.timer) {
            self.copies.on_copy();
            self.go_back();
        } else if !self.is_empty() && self.timer <= now {
            self.silence.fail();
            self.round_trip.set_slow(Duration::ZERO);
            self.round_trip.on_loss();
            self.oldest_was_lost(now);
            self.lost();
        }
    }

    /// A new report would have had a packet of its own. So early in a silence, which may be a failover that has just
    /// ended, it waits for one timeout and not for the back-off. In a crowd it is what the retry was waiting for.
    pub fn on_new_report(&mut self) {
        let wait = if self.crowding.is_crowded() && !self.is_empty() {
            self.silence.least_wait(self.round_trip.timeout())
        } else if self.silence.may_be_a_failover() {
            self.round_trip.timeout()
        } else {
            return;
        };
        if let Some(last) = self
            .packets
            .last()
            .filter(|_| !self.round_trip.outlasts_timeouts())
        {
            self.timer = self.timer.min(last.sent_at + wait);
        }
    }

    /// Cuts short a wait that silence earned, but not one that a server asked for.
    pub fn link_is_back(&mut self) {
        let was_crowded = mem::take(&mut self.crowding).is_crowded();
        self.round_trip.set_slow(Duration::ZERO);
        self.round_trip.limit_queue(Duration::ZERO);
        if was_crowded || self.silence != Backoff::NONE || self.mtu.is_testing() {
            (self.silence, self.mtu) = (Backoff::NONE, Mtu::default());
            self.go_back();
        }
    }

    /// A welcome came this long after a late ack. Retries then wait as long, until one is needed or an ack comes in time.
    pub fn on_slow_round_trip(&mut self, took: Duration) {
        self.round_trip
            .set_slow(took * u32::from(took > ACK_KEY_LIFE));
    }

    /// A handshake has taken this long, with any retries. Its welcome came by `path`.
    pub fn on_welcome(&mut self, path: Path, took: Duration, now: Duration) {
        self.round_trip.limit_queue(took);
        self.steering.lease.on_welcome();
        self.steering.worked(path, now);
        if path.address == 0 {
            self.steering.lease.on_home_round_trip(took);
        }
    }

    /// A packet that is not of the flight has been answered.
    pub fn on_other_answer(&mut self, path: Path, took: Duration, now: Duration) {
        self.steering.worked(path, now);
        self.steering.on_round_trip(took);
        self.round_trip.on_answer(took, false, now);
    }

    pub fn is_out_of_coverage(&self) -> bool {
        self.silence.is_out_of_coverage()
    }

    /// Ends any pause that other reports have earned, for an urgent one.
    pub fn make_way(&mut self) {
        (self.retry_at, self.refusals) = (Duration::ZERO, Backoff::NONE);
        if self.is_empty() {
            self.timer = Duration::ZERO;
        }
    }

    /// Finds the packet with which `open` can read an ack, and takes note of that, whatever it says.
    pub fn answered<T>(
        &mut self,
        open: impl Fn(&Packet) -> Option<T>,
        is_refusal: impl Fn(&T) -> bool,
        from: Option<Path>,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<(T, Answered)> {
        let mut newest_first = self.packets.iter().enumerate().rev();
        let Some((index, ack)) = newest_first.find_map(|(at, it)| Some((at, open(it)?))) else {
            self.see_if_overtaken(|it| open(it).is_some(), from, now);
            return None;
        };
        let took_a_retry = self.learn_path(index, now);
        let answered = Answered {
            packet: self.packets[index],
            index,
            was_in_flight: index >= self.abandoned,
            is_too_late: now > self.packets[index].sent_at + ACK_KEY_LIFE,
        };
        if !mem::replace(&mut self.packets[index].was_answered, true) {
            let took = now.saturating_sub(answered.packet.sent_at);
            // A slow radio's jitter reorders packets that went close together.
            let well_after = answered.packet.sent_at + took / 8;
            let was_overtaken =
                (self.packets.iter()).any(|it| it.was_answered && it.sent_at > well_after);
            self.round_trip.on_answer(took, was_overtaken, now);
            if is_refusal(&ack) || !self.retry_at.is_zero() && now < self.retry_at + FORGOTTEN_AFTER
            {
                self.round_trip.blame_the_group();
            }
            let oldest = self.in_flight().next().map(|it| it.sent_at);
            if let Some(sent_at) = oldest {
                // After a late ack, it is the welcome that says what is left to send.
                let from = if answered.is_too_late {
                    now + HANDSHAKE_AFTER
                } else {
                    sent_at
                };
                self.timer = self.timer.max(from + self.round_trip.least_wait(rng));
            }
        }
        if let count @ 1.. = answered.packet.prefaces {
            self.prefaced = (
                answered.packet.expected.end.next as u16,
                count,
                answered.packet.path,
            );
        }
        if answered.is_too_late {
            // Nothing in it is believed, but it ends the longest waits, or a device that sleeps through them would read
            // every answer too late. Shorter ones go on, since the delay may be a queue of this vehicle's own retries.
            if self.silence.is_out_of_coverage() {
                self.link_is_back();
                self.remove(index);
            }
            self.mtu
                .passed(answered.packet.bytes, answered.packet.sent_at, now);
            return Some((ack, answered));
        }
        self.round_trip
            .sample(now.saturating_sub(answered.packet.sent_at), now);
        // A test that passes shows a narrow path, and not a full one.
        (self.crowding).on_answer(took_a_retry && answered.was_in_flight && !self.mtu.is_testing());
        self.silence = Backoff::NONE;
        Some((ack, answered))
    }

    /// Learns what an answer says of the path, and obeys a time to retry. An overloaded server answers late,
    /// so a Busy counts even if the packet has since been sent again.
    pub fn heed(
        &mut self,
        answered: &Answered,
        outcome: Outcome,
        now: Duration,
        rng: &mut impl Rng,
    ) {
        if let Outcome::Busy { retry_ms, reason } = outcome
            && !mem::replace(&mut self.packets[answered.index].was_refused, true)
        {
            let asked = Duration::from_millis(retry_ms.into());
            if self.retry_at < now + asked {
                self.retry_at = now + asked + up_to(asked / 2, rng);
            }
            if reason == BusyReason::Unavailable {
                self.mtu.overloaded(now);
            }
        }
        let packet = &answered.packet;
        if let Outcome::Saved { .. } = outcome {
            self.crowding.on_saved();
            let took = now.saturating_sub(packet.sent_at);
            if self.window.on_saved(packet.plain_bytes, packet.load, took) {
                self.twins_left = self.twins_left.saturating_sub(TWINS_ENDED_BY_A_QUEUE);
            }
            self.runs[1] = self.runs[1].saturating_add((self.twins_left == 0).into());
        }
        self.mtu.passed(packet.bytes, packet.sent_at, now);
    }

    /// The number of the packet that ended in `echo`. On a slow link it has been sent again by now.
    pub fn find(&self, echo: u64) -> Option<u16> {
        let packet = self.packets.iter().find(|it| it.echo == echo);
        // With further addresses no ack calls a handshake off, so any number will do.
        let went_home = (echo != 0 && self.last_home.contains(&echo)).then_some(u16::MAX);
        packet.map(|it| it.expected.packet_number).or(went_home)
    }

    /// Whether an ack may be acted on. `from` is its path, if the host knows that.
    pub fn believes(&mut self, answered: &Answered, from: Option<Path>, now: Duration) -> bool {
        let Packet { path, sent_at, .. } = answered.packet;
        let only_home_has_heard = || self.packets.iter().all(|it| it.path.address == 0);
        let came_from_home = from.map_or_else(only_home_has_heard, |it| it.address == 0);
        if path.address == 0 && came_from_home {
            (self.steering.lease).on_home_round_trip(now.saturating_sub(sent_at));
        }
        let is_believed = self.steering.believes((path, sent_at), came_from_home, now);
        if !is_believed && answered.was_in_flight && path.address != 0 {
            self.go_back(); // The radio works, so home is asked now.
        }
        is_believed
    }

    /// Forgets the packets that have nothing left to say, now that all before `next` is saved.
    pub fn saved(&mut self, next: u64, is_progress: bool, now: Duration, rng: &mut impl Rng) {
        if is_progress {
            self.mtu.progressed();
            self.gaps = 0;
        }
        let (count_before, bytes_before) = (self.packets.len(), self.bytes());
        let covered = self.in_flight().filter(|it| it.expected.end.next <= next);
        self.lossy_for = match covered.count() {
            2.. if !self.is_filling => LOSSY_FOR_ACKS,
            _ => self.lossy_for.saturating_sub(1),
        };
        for index in (0..count_before).rev() {
            if self.packets[index].expected.end.next <= next {
                self.remove(index);
            }
        }
        if self.packets.len() == count_before {
            return;
        }
        self.stop_filling_once_saved();
        (self.silence, self.refusals) = (Backoff::NONE, Backoff::NONE);
        let oldest = self.in_flight().next().map(|it| it.sent_at);
        if let Some(sent_at) = oldest {
            self.timer = (now + self.silence.wait(self.round_trip.timeout(), rng))
                .max(sent_at + self.round_trip.least_wait(rng));
        } else if self.mtu.too_long().is_some() {
            self.timer = now + PATIENT_WAIT;
        } else if bytes_before > 0 {
            self.timer = Duration::ZERO;
        }
        self.follow_the_winner();
        if self.packets.is_empty() {
            self.packets = List::new();
        }
    }

    /// `may_fill` says that the shard keeps packets beyond a gap, and that they are worth keeping.
    pub fn gap(&mut self, answered: &Answered, may_fill: bool, now: Duration, rng: &mut impl Rng) {
        let (oldest, is_new) = (
            self.packets[self.abandoned],
            answered.index > self.abandoned,
        );
        let (wasted, [before, last]) = (self.in_flight().len(), self.runs);
        let wants_twins =
            wasted >= TWINS_FROM_IN_FLIGHT && 2 * wasted >= usize::from(before) + usize::from(last);
        let may_fill = may_fill && self.twins_left == 0 && !self.twin_is_due;
        let twins_are_better = is_new && wants_twins && self.lossy_for > 0;
        if may_fill && !twins_are_better && self.plan_to_fill(answered.index) {
            self.timer = match self.is_empty() {
                true => Duration::ZERO,
                false => now + self.silence.wait(self.round_trip.timeout(), rng),
            };
            if !is_new {
                return;
            }
            self.window.on_cheap_loss();
        } else {
            self.gaps = self.gaps.saturating_add(1);
            if wants_twins {
                self.twins_left = TWINS_AFTER_GAP;
            }
            self.lost();
        }
        self.mtu.lost(oldest.bytes, oldest.is_lone, now);
        self.runs = [last, 0];
    }

    fn oldest_was_lost(&mut self, now: Duration) {
        let was_searching = |it: &Packet| {
            it.expected.reports == 0 && self.steering.is_searching(it.path, it.sent_at)
        };
        if let Some(oldest) = self
            .packets
            .get(self.abandoned)
            .filter(|it| !was_searching(it))
        {
            self.mtu.lost(oldest.bytes, oldest.is_lone, now);
        }
    }

    fn lost(&mut self) {
        self.window.on_loss();
        self.go_back();
    }

    /// Backs off further each time, whatever the server asked for.
    pub fn refused(&mut self, now: Duration, rng: &mut impl Rng) {
        self.lost();
        self.timer = now + self.refusals.wait_when_busy(0, rng);
        self.refusals.fail();
        if self.refusals.beyond_an_election() > 0 {
            self.steering.move_on();
        }
    }

    /// Stops waiting for what is in flight, so that it is sent again at once.
    pub fn go_back(&mut self) {
        self.stop_filling();
        (self.abandoned, self.timer) = (self.packets.len(), Duration::ZERO);
    }

    /// Forgets every packet, since they are about to be fenced off, and keeps what it knows of the link.
    pub fn restart(&mut self) {
        *self = Self {
            round_trip: self.round_trip,
            mtu: self.mtu,
            steering: self.steering,
            copies: self.copies.forgotten(),
            retry_at: self.retry_at,
            window: self.window,
            ..Self::new()
        };
    }

    /// Forgets what it knows of the link too, but not which ports and addresses its host has.
    pub fn reset(&mut self) {
        *self = Self {
            steering: self.steering,
            ..Self::new()
        };
    }

    fn in_flight(&self) -> impl DoubleEndedIterator<Item = &Packet> + ExactSizeIterator {
        self.packets[self.abandoned..].iter()
    }

    fn bytes(&self) -> u32 {
        self.in_flight()
            .map(|packet| u32::from(packet.plain_bytes))
            .sum()
    }

    fn remove(&mut self, index: usize) {
        self.packets.remove(index);
        self.abandoned -= usize::from(index < self.abandoned);
    }
}
