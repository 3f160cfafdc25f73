//! Which reports and extras go in the next packet.

use core::{ops::Range, time::Duration};

use rand::CryptoRng;
use wire::{
    Age, Buffer, Expected, Extra, Extras, ExtrasBuf, Features, MAX_DATAGRAM_BYTES, Making,
    PACKET_OVERHEAD_BYTES, Packer, PacketWriter, Position, PrivateKey, SHORT_PACKET_BYTES,
};

use super::{NO_HOLE, Stage, Vehicle};
use crate::{Outbox, Path, Sent, Transmit, flight::Packet, keys::Keys, paths::First};

/// A short packet gives its age only from this many seconds away, so that a retry costs no more bytes than the first try.
const AWAY_WORTH_TELLING: u8 = 15;
/// More than an opening packet's extras take.
const OPENING_EXTRAS_BYTES: usize = 32;

/// The most that a lone report's time adds, and that [`ExtrasBuf::overtaken_by`] does.
const TIME_BYTES: usize = 6;

/// What a packet has been given.
struct Filled {
    end: Position,
    /// Whether its last report is the urgent one.
    is_urgent: bool,
    /// When the last of the outbox's was made, or 0.
    made: u32,
    /// Its one report may pass only if nothing is added to it.
    is_tight: bool,
    /// The first report is so, and has a making to tell first. It was left out.
    needs_preface: bool,
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    /// The outbox's reports that are neither acknowledged nor in flight, and may be sent.
    pub(super) fn unsent(&self) -> Range<u64> {
        let front = self.held().start;
        let first = self.flight.resume_at().map_or(front, |it| it.max(front));
        let end = match self.is_urgent_in_doubt() {
            true => self.sent_end,
            false => front + self.due_in_outbox() as u64,
        };
        let keys = self.keys.as_ref().filter(|_| self.stage == Stage::Open);
        // With no answer to wait for, a report that could not be read is tried again.
        let hole = if self.flight.is_empty() {
            NO_HOLE
        } else {
            self.hole
        };
        first..keys.map_or(first, |keys| end.min(hole).min(keys.seq_limit()))
    }

    pub(super) fn packet_due_at(&self) -> Option<Duration> {
        let is_wanted = match (self.stage, self.unsent()) {
            (Stage::Opening, _) => self.flight.is_empty(),
            (Stage::Open, unsent) if self.has_urgent() => unsent.start <= self.sent_end,
            (_, unsent) => !unsent.is_empty(),
        };
        self.flight.room_at().filter(|_| is_wanted)
    }

    #[inline(never)] // Firmware's stack is deepest while the caller checks a signature.
    pub(super) fn poll_packet(
        &mut self,
        now: Duration,
        rng: &mut impl CryptoRng,
        out: &mut Buffer,
    ) -> Option<Transmit> {
        self.packet_due_at().filter(|at| *at <= now)?;
        // A ticket's first packet must be its opening one, so that goes home itself.
        if self.stage == Stage::Open && self.flight.steering.is_home_dark() {
            match self.flight.steering.before_a_packet(now) {
                Some(First::Probe(path)) => return self.seal_probe(path, now, out),
                Some(First::WaitUntil(at)) => {
                    self.flight.lease_at = at;
                    return None;
                }
                None => {}
            }
        }
        let (front, unsent, is_opening) = (
            self.held().start,
            self.unsent(),
            self.stage == Stage::Opening,
        );
        if !is_opening && self.flight.is_empty() {
            self.hole = NO_HOLE;
        }
        let opens_at = self
            .urgent
            .as_ref()
            .and_then(|it| it.opens_at)
            // An ack that storage failed at may have taken the outbox beyond it.
            .filter(|it| is_opening && it.next >= front);
        let start = opens_at.or_else(|| self.position_at(unsent.start));
        let (Some(header), Some(start)) = (self.keys.as_mut()?.next_header(now), start) else {
            self.close(now);
            return None;
        };

        let (path, steering) = self.flight.steer(now, rng);
        let limit = self.flight.mtu.limit(now);
        let is_falling_behind = |vehicle: &Self, sent_end| {
            let unsent = unsent.end.saturating_sub(sent_end);
            vehicle.trend.is_falling_behind(unsent)
        };
        // What stands before an urgent report is as fresh as that is.
        let age = self.ages.as_ref().map(|it| match self.has_urgent() {
            true => Age::default(),
            false => it.of(start.next - front),
        });
        let told_age = age.map(ExtrasBuf::age).unwrap_or_default();
        let room = limit
            - self.pointer_bytes()
            - told_age.iter().bytes().len()
            - Extras::FALLING_BEHIND.bytes().len()
                * usize::from(is_falling_behind(self, start.next));
        let longest = match (is_opening, self.flight.mtu.is_testing()) {
            (true, _) if opens_at.is_none() => 0,
            (true, _) => limit - PACKET_OVERHEAD_BYTES - OPENING_EXTRAS_BYTES,
            (false, _) if steering.is_searching(path, now) && !self.has_urgent() => 0,
            (false, true) => limit - PACKET_OVERHEAD_BYTES - self.pointer_bytes(),
            (false, false) => usize::MAX,
        };

        let mut writer = PacketWriter::new(out, start.next).within(room);
        let until = (self.flight.missing()).map_or(unsent.end, |it| it.end.min(unsent.end));
        let mut filled = self.fill(&mut writer, start, until, longest, path, now);
        if !is_opening && self.has_urgent() && !filled.is_urgent {
            // They do not all fit before it, so it overtakes those that have not been sent.
            writer = PacketWriter::new(out, start.next).within(room);
            filled = self.fill(
                &mut writer,
                start,
                unsent.end.min(self.sent_end),
                longest,
                path,
                now,
            );
            let has_number = filled.end.next < self.keys.as_ref()?.seq_limit();
            let can_follow = filled.end.next == self.sent_end && has_number;
            if !filled.is_urgent && (!can_follow || self.with_urgent(|_, _| ()).is_none()) {
                self.close(now);
                return None;
            }
        }
        let Filled {
            end,
            is_urgent,
            made,
            is_tight,
            needs_preface,
        } = filled;
        let prefaces = match needs_preface {
            true => self.attach_preface(&mut writer, unsent.clone(), now),
            false => 0,
        };
        let (reports, outbox_end) = (
            (end.next - start.next) as u8,
            // A report counts as sent once its making has been, so that no other takes its place.
            end.next - u64::from(is_urgent) + u64::from(prefaces) * u64::from(!self.has_urgent()),
        );
        if self.hole == start.next && !is_opening && !self.has_urgent() {
            // Only an opening position can say whether the group has that report, or ever will.
            if self.hole == front || self.flight.is_empty() {
                self.close(now);
            }
            return None;
        }
        if outbox_end > front + self.outbox.countable() as u64
            && let Some(position) = self.outbox.position()
        {
            // These were pushed after a boot. Once they are sent, the group's count is of them.
            // Until that is stored they must wait, or a hole would have some saved twice.
            if self.outbox.number_to_send(position).is_err() {
                self.close(now);
                return None;
            }
        }
        if is_urgent && !self.take_place(end) {
            self.close(now);
            return None;
        }

        let limit = if is_tight {
            self.flight.mtu.safe_limit(now)
        } else {
            limit
        };
        let mut writer = writer.within(limit);
        if is_opening {
            self.attach_opening_extras(&mut writer);
        }
        if !is_urgent
            && reports > 0
            && self.may_use(Features::AGES)
            && let places @ 1.. = self.overtaken_by(end.next.saturating_sub(1), made)
        {
            writer = writer.within(if is_tight { limit } else { MAX_DATAGRAM_BYTES });
            writer.attach(&ExtrasBuf::overtaken_by(places).iter());
            writer = writer.within(limit);
        }
        if is_falling_behind(self, end.next) {
            writer.attach(&Extras::FALLING_BEHIND);
        }
        if writer.plain_bytes() > SHORT_PACKET_BYTES
            && (reports > 2 && !writer.is_packed() || age.is_some_and(|it| it.seconds > 0))
            || reports > 0 && age.is_some_and(|it| it.away_seconds >= AWAY_WORTH_TELLING)
        {
            writer.attach(&told_age.iter());
        }
        if let Some(extras) = self
            .extras
            .as_ref()
            .filter(|_| !is_opening || self.supports == 0)
        {
            writer.attach(&extras.iter());
        }
        let is_retry = start.next < self.sent_end || is_opening || self.is_urgent_in_doubt();
        let keys = self.keys.as_ref()?;
        let plain_bytes = writer.plain_bytes() as u16;
        let (len, tag) = writer.seal(header, is_retry, &keys.packet_key(header.epoch));

        let expected = Expected {
            packet_number: header.packet_number,
            reports,
            end,
        };
        let packet = Packet {
            plain_bytes,
            leads: start.next == front || is_opening,
            is_urgent,
            is_lone: reports == 1 && !is_opening,
            prefaces,
            ..Packet::new(header.epoch, expected, tag.short(), len, path, now)
        };
        let has_backlog = end.next < unsent.end && !self.has_urgent() && !needs_preface;
        self.flight.sent(packet, &steering, has_backlog, rng);
        self.sent_end = self.sent_end.max(outbox_end);
        if !is_opening && keys.wants_renewal(end.next, now) {
            self.handshakes.request(now);
        }
        Some(Transmit {
            len,
            sent: Sent::Packet { header, expected },
            path,
        })
    }

    #[inline(never)] // As for `fill`.
    fn seal_probe(&mut self, path: Path, now: Duration, out: &mut Buffer) -> Option<Transmit> {
        let (keys, end) = (
            self.keys.as_mut()?,
            self.outbox.position().unwrap_or_default(),
        );
        let Some(header) = keys.next_header(now) else {
            self.close(now);
            return None;
        };
        let (len, tag) =
            PacketWriter::new(out, end.next).seal(header, true, &keys.packet_key(header.epoch));
        let expected = Expected {
            packet_number: header.packet_number,
            reports: 0,
            end,
        };
        (self.flight).probed(Packet::new(
            header.epoch,
            expected,
            tag.short(),
            len,
            path,
            now,
        ));
        let sent = Sent::Packet { header, expected };
        Some(Transmit { len, sent, path })
    }

    /// The room to keep for [`ExtrasBuf::overtaken_by`].
    fn pointer_bytes(&self) -> usize {
        TIME_BYTES * usize::from(self.times.urgent.is_some())
    }

    /// Tells the makings of the reports that go next, and says of how many.
    #[inline(never)] // As for `fill`.
    fn attach_preface(
        &mut self,
        writer: &mut PacketWriter<'_>,
        unsent: Range<u64>,
        now: Duration,
    ) -> u8 {
        let (front, urgent) = (self.held().start, self.with_urgent(|_, made| made));
        let making = |seq: u64| {
            let read = || {
                self.outbox
                    .with_dated_report((seq - front) as usize, |_, made| made)
            };
            let made = urgent.or_else(read)?;
            Some(Making {
                age_s: self.times.age_of(made, now),
                overtaken_by: self.overtaken_by(seq, made) * u32::from(urgent.is_none()),
            })
        };
        let end = urgent.map_or(unsent.end, |_| unsent.start + 1);
        let preface = ExtrasBuf::preface((unsent.start..end).map_while(making));
        writer.attach(&preface.iter());
        if let Some(it) = self.urgent_mut().filter(|_| urgent.is_some()) {
            it.is_in_doubt = true;
        }
        preface.iter().preface().count() as u8
    }

    fn attach_opening_extras(&self, writer: &mut PacketWriter<'_>) {
        // Whatever the welcome said, since the group may have gone back after it. The ack to this packet is the only
        // one that can make the vehicle forget the position, so the group has always been told by then.
        if let Some(position) = self.outbox.position().filter(|it| it.next > 0) {
            writer.attach(&ExtrasBuf::acknowledged(position).iter());
        }
        if self.supports != 0
            && let Ok(declared) = ExtrasBuf::new([Extra::supports(&self.supports.to_be_bytes())])
        {
            writer.attach(&declared.iter());
        }
    }

    /// Gives `writer` as many as fit of the reports from `start` and before `until`, and then any urgent one that may follow.
    #[inline(never)] // The packer must not be on firmware's stack while the caller seals.
    fn fill(
        &mut self,
        writer: &mut PacketWriter<'_>,
        start: Position,
        until: u64,
        longest: usize,
        path: Path,
        now: Duration,
    ) -> Filled {
        let may_pack = self.may_use(Features::PACKING)
            && start.next + 1 < until + u64::from(self.has_urgent());
        let (front, mut end, mut last_made) = (self.held().start, start, 0);
        let (may_date, pointer_bytes) = (self.may_use(Features::AGES), self.pointer_bytes());
        let (mtu, mut is_tight, mut needs_preface) = (self.flight.mtu, false, false);
        let newer_from = self.newer_from();
        let goes_alone = self.has_urgent() && self.urgent.as_ref().is_some_and(|it| it.goes_alone);
        // A packet's last report is taken for its newest, so none that was made after the urgent one goes ahead of it.
        let urgent_made = self.with_urgent(|_, made| made).unwrap_or(u32::MAX);
        // Only the last of several has a count of the reports that followed it.
        let is_counted = self.urgent_reports() < 2 || !self.has_urgent();
        let mut take_all = |push: &mut dyn FnMut(&[u8], u32) -> bool| {
            let mut take = |end: Position, it: &[u8], made| {
                if is_tight {
                    return None;
                }
                // On a narrow path a report goes alone, and its time goes ahead of it.
                is_tight = end == start
                    && self.stage == Stage::Open
                    && mtu.is_tight(
                        PACKET_OVERHEAD_BYTES + it.len(),
                        TIME_BYTES + pointer_bytes,
                        now,
                    );
                let age_s = self.times.age_of(made, now) * u32::from(may_date);
                needs_preface = is_tight
                    && may_date
                    && (age_s > 0 || self.overtaken_by(end.next, made) > 0)
                    && !self.flight.is_prefaced(end.next, path);
                let age_s = age_s * u32::from(!is_tight);
                let bytes = it.len() + TIME_BYTES * usize::from(age_s > 0);
                (!needs_preface && bytes <= longest && push(it, age_s))
                    .then(|| (end.after(it), made))
            };
            while end.next < until {
                let index = (end.next - front) as usize;
                let take_if_ahead = |it: &[u8], made| {
                    let is_newer = goes_alone
                        || made > urgent_made
                        || !is_counted && (made == urgent_made || made == 0)
                        || self.has_urgent() && end.next >= newer_from;
                    (end.next < self.sent_end || !is_newer).then(|| take(end, it, made))
                };
                let read = || self.outbox.with_dated_report(index, take_if_ahead);
                match (!self.has_claim()).then(read).flatten() {
                    Some(Some(Some(taken))) => (end, last_made) = taken,
                    Some(Some(None)) => return None,
                    Some(None) => break,
                    None => {
                        self.hole = end.next;
                        return None;
                    }
                }
            }
            let has_number = self
                .keys
                .as_ref()
                .is_some_and(|it| end.next < it.seq_limit());
            let is_next = self.stage == Stage::Opening || end.next >= self.sent_end && has_number;
            is_next.then(|| Some(self.with_urgent(|it, made| take(end, it, made))??.0))?
        };
        let after_urgent = if may_pack {
            let mut packer = Packer::new(writer);
            let after_urgent = take_all(&mut |report, age_s| packer.push_aged(report, age_s));
            packer.finish();
            after_urgent
        } else {
            take_all(&mut |report, age_s| writer.push_aged(report, age_s))
        };
        Filled {
            end: after_urgent.unwrap_or(end),
            is_urgent: after_urgent.is_some(),
            made: last_made,
            is_tight,
            needs_preface,
        }
    }

    pub(super) fn may_use(&self, feature: Features) -> bool {
        let is_granted = |keys: &Keys| keys.features.has(feature);
        self.ages.is_some() && self.keys.as_ref().is_some_and(is_granted)
    }
}
