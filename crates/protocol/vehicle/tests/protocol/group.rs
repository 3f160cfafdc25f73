//! The far end of one session, as `docs/protocol.md` specifies it: the real context, and a list of
//! reports where the real group has a replicated shard.

use std::{mem, net::SocketAddr, time::Duration};

use keys::{
    AckSealer, GroupSecret, GroupTime, HandshakeSeed, Keyring, NonceRange, Refusal, Responder,
    Schedule, Seeds, Unopened, steps_behind,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{
    Ack, Body, BusyReason, Credentials, Datagram, Epoch, ExtrasBuf, Features, Generation, Hello,
    KeyId, MAX_REPORTS_PER_TICKET, Outcome, Position, Prefix, Reply, RootKey, RootPublic, Secret,
    SessionId, SignedHandshakeKey, Welcome,
};

const EARLY: Duration = Duration::from_secs(1);
const GRACE: Duration = Duration::from_secs(7);
const HOLD: Duration = Duration::from_millis(100);
const MAX_HELD: usize = 64;
const KEEP: Duration = Duration::from_secs(3);
const SESSION: SessionId = SessionId(0x0003_0000_0000_0011);

pub struct Group {
    pub session: Session,
    pub busy_ms: Option<u16>,
    pub wants_cookies: bool,
    pub features: Features,
    /// The serial of the list of addresses that its welcomes name.
    pub addresses: u32,
    /// The most seconds that any packet has given as its age.
    pub oldest_age: u8,
    /// What the packet that opened the last ticket declared, and the extras in the last packet.
    pub supports: u16,
    pub extras: ExtrasBuf,
    /// For each ticket whose first packet showed a loss: how many reports were saved, and how many acknowledged.
    pub alarms: Vec<(u64, u64)>,
    /// The reports in packets that said that the vehicle was falling behind.
    pub sent_while_falling_behind: usize,
    /// Of the last ticket granted.
    pub ticket_secret: Option<Secret>,
    pub root: RootKey,
    pub successor: RootKey,
    issuers: Vec<RootPublic>,
    rollovers: Vec<SignedHandshakeKey>,
    secret: GroupSecret,
    schedule: Schedule,
    seeds: Seeds,
    keyring: Keyring,
    sealer: AckSealer,
    step: u16,
    /// When the grace of the step before ends.
    grace_ends: Duration,
    /// Added to the vehicle's time, as if its clock had stopped or raced.
    pub time_offset_ms: i64,
    /// Packets that arrived beyond a gap, and when each is to be told so.
    held: Vec<(Duration, Vec<u8>)>,
    /// Those that have been told, and until when each is kept.
    pub kept: Vec<(Duration, Vec<u8>)>,
    rng: ChaCha8Rng,
}

#[derive(Clone, Default)]
pub struct Session {
    pub saved: Vec<Vec<u8>>,
    /// For each of those, when it was made in seconds, and how far back a newer one is.
    pub made: Vec<(f64, u32)>,
    pub revoked: bool,
    pub position: Position,
    generation: Generation,
    opened_at: u64,
    /// The same as `made`, by server, generation and short sequence number.
    pub prefaces: std::collections::BTreeMap<(u8, u64, u16), (f64, u32)>,
    /// The one that has the packet. Each address leads to another.
    pub server: u8,
}

impl Session {
    fn save(&mut self, body: Body<'_>, now: Duration) -> Outcome {
        let Body { first, reports, .. } = &body;
        let place = |nth| (self.server, self.generation.0, first.0.wrapping_add(nth));
        let made = |it: wire::Making| (now.as_secs_f64() - f64::from(it.age_s), it.overtaken_by);
        for (nth, making) in (0..).zip(body.extras.preface()) {
            self.prefaces.entry(place(nth)).or_insert(made(making));
        }
        let told = self.prefaces.get(&place(0)).filter(|_| reports.len() == 1);
        let next = self.position.next;
        let first = if reports.len() == 0 {
            Some(next)
        } else {
            first.nearest(next)
        };
        let Some(already_saved) = first.and_then(|first| next.checked_sub(first)) else {
            return Outcome::Gap;
        };
        for (making, report) in body.made_reports().skip(already_saved as usize) {
            let told = told.copied().filter(|_| making.age_s == 0);
            self.made.push(told.unwrap_or(made(making)));
            self.position = self.position.after(report);
            self.saved.push(report.to_vec());
        }
        assert!(
            self.position.next - self.opened_at <= MAX_REPORTS_PER_TICKET,
            "a ticket was overused"
        );
        Outcome::Saved {
            position: self.position,
            saved_now: (self.position.next - next) as u8,
        }
    }
}

impl Group {
    pub fn new(seed: u64, period: Duration) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let (root, secret) = (
            RootKey::from_seed(&rng.random()),
            GroupSecret::random(&mut rng),
        );
        let schedule = Schedule::new(GroupTime(0), period.as_millis() as u64);
        let successor = RootKey::from_seed(&rng.random());
        let handshake = HandshakeSeed::new(
            KeyId::default(),
            &secret,
            &root,
            successor.public(),
            &mut rng,
        );
        let seeds = Seeds::new(handshake, &schedule, GroupTime(0), &mut rng);
        Self {
            session: Session::default(),
            busy_ms: None,
            wants_cookies: false,
            features: Features::ALL,
            addresses: 0,
            oldest_age: 0,
            keyring: Keyring::new(&secret, &seeds, schedule),
            sealer: AckSealer::new(
                NonceRange {
                    prefix: Prefix(0),
                    grant: 0,
                },
                &mut rand_chacha::ChaCha12Rng::seed_from_u64(0),
            ),
            step: 0,
            grace_ends: Duration::ZERO,
            time_offset_ms: 0,
            held: Vec::new(),
            kept: Vec::new(),
            supports: 0,
            alarms: Vec::new(),
            ticket_secret: None,
            extras: ExtrasBuf::default(),
            sent_while_falling_behind: 0,
            issuers: vec![root.public()],
            rollovers: Vec::new(),
            root,
            successor,
            secret,
            schedule,
            seeds,
            rng,
        }
    }

    pub fn enroll(&mut self) -> Credentials {
        self.root.enroll(
            SESSION,
            Secret::random(&mut self.rng),
            *self.seeds.handshake_key(),
        )
    }

    pub fn rekey(&mut self, now: Duration) {
        (self.step, self.grace_ends) = (self.step.wrapping_add(1), now + GRACE);
    }

    pub fn black_out(&mut self) {
        (self.step, self.grace_ends) = (self.step.wrapping_add(16), Duration::ZERO);
    }

    fn time(&self, now: Duration) -> GroupTime {
        GroupTime((now.as_millis() as u64).saturating_add_signed(self.time_offset_ms))
    }

    pub fn rekey_fresh(&mut self, now: Duration) {
        self.begin_series(self.key_id().next(0).unwrap(), now);
    }

    pub fn key_id(&self) -> KeyId {
        self.keyring.key_id()
    }

    /// Returns the old root.
    pub fn roll(&mut self, now: Duration) -> RootKey {
        let new = mem::replace(&mut self.successor, RootKey::from_seed(&self.rng.random()));
        self.issuers.push(new.public());
        let old = mem::replace(&mut self.root, new);
        self.begin_series(
            KeyId {
                series: KeyId::first_series_of(self.key_id().root_number() + 1),
                date: 0,
            },
            now,
        );
        self.rollovers.push(*self.seeds.handshake_key());
        old
    }

    pub fn begin_series(&mut self, id: KeyId, now: Duration) {
        let handshake = HandshakeSeed::new(
            id,
            &self.secret,
            &self.root,
            self.successor.public(),
            &mut self.rng,
        );
        self.seeds = Seeds::new(handshake, &self.schedule, self.time(now), &mut self.rng);
        self.keyring = Keyring::new(&self.secret, &self.seeds, self.schedule);
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.held.iter().map(|(until, _)| *until).min()
    }

    pub fn receive(&mut self, datagram: &[u8], now: Duration) -> Vec<Reply> {
        let time = self.time(now);
        let minted = self.seeds.mint_ahead(&self.schedule, time, &mut self.rng);
        if self.seeds.erase_ended(&self.schedule, time) || minted {
            self.keyring = Keyring::new(&self.secret, &self.seeds, self.schedule);
        }
        let reply = self.answer(datagram, now + HOLD, now);
        reply.into_iter().chain(self.answer_held(now)).collect()
    }

    /// Answers an inbox's packet as if `envelope` were next in its mailbox, and gives any receipt in it.
    pub fn answer_inbox(
        &mut self,
        datagram: &[u8],
        envelope: &[u8],
        now: Duration,
    ) -> Option<(Vec<u8>, Option<wire::Handled>)> {
        let Ok(Datagram::Packet(packet)) = Datagram::parse(datagram) else {
            return None;
        };
        let (mut scratch, time) = ([0; _], self.time(now));
        let opened = self.keyring.open(&packet, time, &mut scratch).ok()?;
        let request = wire::MailRequest::in_extras(opened.body.extras.clone())?;
        let handled = request.receipt.map(|it| it.handled);
        let reply = wire::MailReply {
            waiting: wire::Waiting::of(if handled.is_some() { 0 } else { envelope.len() }),
            piece: (request.fetch).map(|offset| wire::Piece::of(envelope, offset, datagram.len())),
        };
        let (key, number) = (&opened.ack_key, packet.packet_number);
        let sealed = self.sealer.seal_mail(key, number, &reply.to_bytes()).ok()?;
        Some((sealed, handled))
    }

    /// Answers the held packets that no longer leave a gap, or have waited long enough.
    pub fn answer_held(&mut self, now: Duration) -> Vec<Reply> {
        let mut replies = Vec::new();
        loop {
            let before = self.session.position;
            for (until, packet) in std::mem::take(&mut self.kept) {
                let next = self.session.position.next;
                if now < until {
                    self.answer(&packet, now, now);
                    (self.kept)
                        .extend((self.session.position.next == next).then_some((until, packet)));
                }
            }
            for (until, packet) in std::mem::take(&mut self.held) {
                if until <= now && self.features.has(Features::AGES) {
                    self.kept.push((now + KEEP, packet.clone()));
                }
                replies.extend(self.answer(&packet, until, now));
            }
            if self.session.position == before {
                return replies;
            }
        }
    }

    fn answer(&mut self, datagram: &[u8], hold_until: Duration, now: Duration) -> Option<Reply> {
        let reply = match Datagram::parse(datagram).ok()? {
            Datagram::Hello(hello) => self.answer_hello(&hello, now),
            _ => self.answer_packet(datagram, hold_until, now),
        }?;
        (reply.len() <= datagram.len()).then_some(reply)
    }

    fn answer_hello(&mut self, hello: &Hello, now: Duration) -> Option<Reply> {
        let responder = Responder::trusting(
            &self.secret,
            &self.seeds,
            self.issuers.clone(),
            self.rollovers.clone(),
        );
        let from = SocketAddr::from(([192, 0, 2, 1], 4000));
        if self.wants_cookies && !responder.has_cookie(hello, from, self.time(now)) {
            return Some(responder.demand_cookie(hello, from, self.time(now)));
        }
        let greeted = match responder.greet(hello, Secret::random(&mut self.rng)) {
            Ok(greeted) => greeted,
            Err(refusal) => {
                return (refusal == Refusal::OlderSeries).then(|| responder.new_key(hello));
            }
        };
        let (generation, time) = (
            self.session.generation.successor(self.rng.random()),
            self.time(now),
        );
        Some(greeted.welcome(&match self.busy_ms {
            _ if self.session.revoked => Welcome::Revoked,
            Some(retry_ms) => Welcome::Busy {
                retry_ms,
                reason: BusyReason::Unavailable,
            },
            None => {
                let grant = self.keyring.grant(
                    SESSION,
                    generation,
                    self.session.position,
                    self.step,
                    time,
                )?;
                self.ticket_secret = Some(grant.secret.clone());
                Welcome::Granted(wire::Grant {
                    features: self.features,
                    addresses: self.addresses,
                    ..grant
                })
            }
        }))
    }

    fn answer_packet(
        &mut self,
        datagram: &[u8],
        hold_until: Duration,
        now: Duration,
    ) -> Option<Reply> {
        let Ok(Datagram::Packet(packet)) = Datagram::parse(datagram) else {
            return None;
        };
        let (mut scratch, time) = ([0; _], self.time(now));
        let opened = match self.keyring.open(&packet, time, &mut scratch) {
            Ok(opened) => opened,
            Err(why) => {
                return (why != Unopened::NotYetKnown)
                    .then(|| Reply::expired(packet.tag, self.key_id()));
            }
        };
        let (epoch, reports) = (opened.epoch, opened.body.reports.len() as u8);
        self.extras = ExtrasBuf::new(opened.body.extras.clone()).unwrap();
        let age = opened.body.extras.age().unwrap_or_default();
        self.oldest_age = self.oldest_age.max(age.seconds);
        if opened.body.extras.is_falling_behind() {
            self.sent_while_falling_behind += usize::from(reports);
        }
        if opened.generation.succeeds(self.session.generation) {
            self.supports = opened.body.extras.supports();
            let (ours, theirs) = (self.session.position, opened.body.extras.acknowledged());
            let lost = theirs.filter(|it| ours.lacks_some_of(*it));
            self.alarms.extend(lost.map(|it| (ours.next, it.next)));
        }
        let is_accepted = self.accepts(epoch, now);
        let session = &mut self.session;
        let outcome = if let Some(retry_ms) = self.busy_ms {
            Outcome::Busy {
                retry_ms,
                reason: BusyReason::Unavailable,
            }
        } else if !is_accepted {
            Outcome::Stale
        } else if session.revoked {
            Outcome::Revoked
        } else if opened.generation == session.generation {
            session.save(opened.body, now)
        } else if opened.generation.succeeds(session.generation) {
            (session.generation, session.opened_at) = (opened.generation, session.position.next);
            session.save(opened.body, now)
        } else {
            Outcome::Superseded
        };
        if outcome == Outcome::Gap && now < hold_until && self.held.len() < MAX_HELD {
            self.held.push((hold_until, datagram.to_vec()));
            return None;
        }

        let clock = self.schedule.clock(self.step, time);
        let is_in_force = steps_behind(epoch, self.step) == 0 && epoch.period == clock.period;
        let is_short =
            matches!(outcome, Outcome::Saved { saved_now: count @ 1.., .. } if count == reports);
        let clock = (outcome == Outcome::Stale || is_short && !is_in_force).then_some(clock);
        self.sealer
            .seal(
                &opened.ack_key,
                &Ack {
                    packet_number: packet.packet_number,
                    outcome,
                    clock,
                },
                reports,
            )
            .ok()
    }

    fn accepts(&self, epoch: Epoch, now: Duration) -> bool {
        let periods = [self.time(now) - GRACE, self.time(now) + EARLY]
            .map(|time| self.schedule.period_at(time));
        (periods[0]..=periods[1]).contains(&epoch.period)
            && steps_behind(epoch, self.step) <= u16::from(now < self.grace_ends)
    }
}
