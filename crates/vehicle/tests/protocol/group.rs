//! The far end of one session, as `docs/protocol.md` specifies it: the real context, and a list of
//! reports where the real group has a replicated shard.

use std::{net::SocketAddr, time::Duration};

use context::{
    AckSealer, GroupSecret, GroupTime, HandshakeSeed, Keyring, NonceRange, Refusal, Responder, Schedule,
    Seeds, Unopened,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{
    Ack, Credentials, Datagram, Epoch, Generation, Grant, Hello, MAX_DATAGRAM_BYTES, Outcome, Position,
    Reply, Reports, RootKey, Secret, SessionId, ShardId, Span, Welcome,
};

const EARLY: Duration = Duration::from_secs(1);
const GRACE: Duration = Duration::from_secs(7);
const HOLD: Duration = Duration::from_millis(100);
const MOST_HELD: usize = 64;
const SESSION: SessionId = SessionId(0x0003_0000_0000_0011);

pub struct Group {
    pub session: Session,
    pub busy_ms: Option<u16>,
    pub wants_cookies: bool,
    root: RootKey,
    secret: GroupSecret,
    schedule: Schedule,
    seeds: Seeds,
    keyring: Keyring,
    sealer: AckSealer,
    /// The epoch that the last forced rekey moved to, and when its grace ends.
    forced: (Epoch, Duration),
    /// Packets that arrived beyond a gap, and when each is to be told so.
    held: Vec<(Duration, Vec<u8>)>,
    rng: ChaCha8Rng,
}

#[derive(Clone, Default)]
pub struct Session {
    pub saved: Vec<Vec<u8>>,
    pub revoked: bool,
    position: Position,
    generation: Generation,
    epoch: Epoch,
}

impl Session {
    fn save(&mut self, first: u64, reports: Reports<'_>) -> Outcome {
        let next = self.position.next;
        if first > next && reports.len() > 0 {
            return Outcome::Gap { position: self.position };
        }
        for report in reports.skip(next.saturating_sub(first) as usize) {
            self.position = self.position.after(report);
            self.saved.push(report.to_vec());
        }
        let saved_now = Span { first: next, count: (self.position.next - next) as u8 };
        Outcome::Saved { position: self.position, saved_now }
    }
}

fn time(now: Duration) -> GroupTime {
    GroupTime(0) + now
}

impl Group {
    pub fn new(seed: u64, period: Duration) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let (root, secret) = (RootKey::from_seed(&rng.random()), GroupSecret::random(&mut rng));
        let schedule = Schedule { founded: GroupTime(0), period_ms: period.as_millis() as u64 };
        let seeds =
            Seeds::new(HandshakeSeed::new(0, &secret, &root, &mut rng), &schedule, GroupTime(0), &mut rng);
        Self {
            session: Session::default(),
            busy_ms: None,
            wants_cookies: false,
            keyring: Keyring::new(&secret, &seeds),
            sealer: AckSealer::new(NonceRange { shard: ShardId(0), grant: 0 }),
            forced: Default::default(),
            held: Vec::new(),
            root,
            secret,
            schedule,
            seeds,
            rng,
        }
    }

    pub fn enroll(&mut self) -> Credentials {
        self.root.enroll(SESSION, Secret::random(&mut self.rng), *self.seeds.handshake_key())
    }

    pub fn rekey(&mut self, now: Duration) {
        let epoch = self.epoch_at(now + EARLY);
        self.forced = (Epoch { step: epoch.step + 1, ..epoch }, now + GRACE);
    }

    pub fn rekey_fresh(&mut self, now: Duration) {
        let handshake = HandshakeSeed::new(self.seeds.series() + 1, &self.secret, &self.root, &mut self.rng);
        self.seeds = Seeds::new(handshake, &self.schedule, time(now), &mut self.rng);
        self.keyring = Keyring::new(&self.secret, &self.seeds);
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.held.iter().map(|(until, _)| *until).min()
    }

    pub fn receive(&mut self, datagram: &[u8], now: Duration) -> Vec<Reply> {
        let minted = self.seeds.mint_ahead(&self.schedule, time(now), &mut self.rng);
        if self.seeds.erase_ended(&self.schedule, time(now)) || minted {
            self.keyring = Keyring::new(&self.secret, &self.seeds);
        }
        let reply = self.answer(datagram, now + HOLD, now);
        reply.into_iter().chain(self.answer_held(now)).collect()
    }

    /// Answers the held packets that no longer leave a gap, or have waited long enough.
    pub fn answer_held(&mut self, now: Duration) -> Vec<Reply> {
        let mut replies = Vec::new();
        loop {
            let before = self.session.position;
            for (until, packet) in std::mem::take(&mut self.held) {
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
        assert!(reply.len() <= datagram.len(), "a reply is longer than what it answers");
        Some(reply)
    }

    fn answer_hello(&mut self, hello: &Hello, now: Duration) -> Option<Reply> {
        let responder = Responder::new(&self.secret, &self.seeds, self.root.public());
        let from = SocketAddr::from(([192, 0, 2, 1], 4000));
        if self.wants_cookies && !responder.has_cookie(hello, from, time(now)) {
            return Some(responder.demand_cookie(hello, from, time(now)));
        }
        let greeted = match responder.greet(hello, Secret::random(&mut self.rng)) {
            Ok(greeted) => greeted,
            Err(refusal) => return (refusal == Refusal::OlderSeries).then(|| responder.new_key()),
        };
        let generation = self.session.generation.successor(self.rng.random());
        Some(greeted.welcome(&match self.busy_ms {
            _ if self.session.revoked => Welcome::Revoked,
            Some(retry_ms) => Welcome::Busy { retry_ms },
            None => Welcome::Granted(self.grant(generation, self.epoch_at(now), now)?),
        }))
    }

    fn answer_packet(&mut self, datagram: &[u8], hold_until: Duration, now: Duration) -> Option<Reply> {
        let Ok(Datagram::Packet(packet)) = Datagram::parse(datagram) else { return None };
        let mut scratch = [0; MAX_DATAGRAM_BYTES];
        let opened = match self.keyring.open(&packet, &mut scratch) {
            Ok(opened) => opened,
            Err(why) => return (why == Unopened::Expired).then(|| Reply::expired(packet.tag)),
        };
        let (epoch, body) = (packet.header.epoch, opened.body);
        let is_same_generation = opened.generation == self.session.generation;
        if !self.accepts(epoch, now) || (is_same_generation && epoch < self.session.epoch) {
            return Some(Reply::expired(packet.tag));
        }

        let session = &mut self.session;
        let outcome = if let Some(retry_ms) = self.busy_ms {
            Outcome::Busy { retry_ms }
        } else if session.revoked {
            Outcome::Revoked
        } else if !is_same_generation && !opened.generation.succeeds(session.generation) {
            Outcome::Superseded
        } else {
            (session.generation, session.epoch) = (opened.generation, epoch);
            session.save(body.first, body.reports)
        };
        if matches!(outcome, Outcome::Gap { .. }) && now < hold_until && self.held.len() < MOST_HELD {
            self.held.push((hold_until, datagram.to_vec()));
            return None;
        }

        let current = self.epoch_at(now);
        let offered =
            if epoch < current { current } else { Epoch { period: epoch.period + 1, step: 0, ..epoch } };
        let grants = body.wants_grant && matches!(outcome, Outcome::Saved { .. });
        let grant = grants.then(|| self.grant(opened.generation, offered, now)).flatten();
        let ack = Ack {
            packet_number: packet.header.packet_number,
            outcome,
            collect: epoch < current && grant.is_none(),
            grant,
        };
        self.sealer.seal(&opened.ack_key, &ack).ok()
    }

    fn grant(&mut self, generation: Generation, epoch: Epoch, now: Duration) -> Option<Grant> {
        self.keyring.grant(SESSION, generation, epoch, &self.schedule, time(now))
    }

    fn scheduled_at(&self, at: Duration) -> Epoch {
        Epoch { series: self.seeds.series(), period: self.schedule.period_at(time(at)), step: 0 }
    }

    fn epoch_at(&self, at: Duration) -> Epoch {
        self.scheduled_at(at).max(self.forced.0)
    }

    fn accepts(&self, epoch: Epoch, now: Duration) -> bool {
        let (floor, grace_ends) = self.forced;
        let on_schedule = self.scheduled_at(now.saturating_sub(GRACE))..=self.epoch_at(now + EARLY);
        on_schedule.contains(&epoch) && (epoch >= floor || now < grace_ends)
    }
}
