//! The part of a server that vehicles talk to: open a packet, put it to its shard, seal the verdict.
//!
//! It knows nothing about any session, so it makes no difference which server a route leads to.

mod admission;
mod answers;
mod forwards;
mod greeter;
mod nonces;
mod pending;
mod unanswered;

use std::{collections::BTreeMap, time::Duration};

use directory::{Directory, LogId};
use forwards::Forwards;
pub(crate) use forwards::Reach;
use greeter::Greeter;
pub use greeter::{Handshake, WorkedHandshake};
use keys::{Keyring, Opened, Responder, Sighting, Unopened, Window};
use nonces::Nonces;
use pending::{About, Pending, SHARE_FOR, Slot, ToAnswer};
use unanswered::Unanswered;
use wire::{Buffer, Datagram, Fingerprint, Malformed, Reply, SealedPacket, ShardId};

use crate::{
    Dropped, Outbox, ReturnPath, encoding,
    local::Local,
    overload::Class,
    peers::{Call, REQUEST_TIMEOUT, RequestBody},
    shard::{Forwarded, Offer, Packet, Run, Verdict},
};

/// The window only saves shards some work, so it is kept small enough to stay in the cache.
const WINDOW_PACKETS: usize = 7_000;
const WINDOW_SPAN: Duration = Duration::from_secs(5);
/// Copies that wait for their original's verdict. Beyond this they are dropped.
const MAX_COPIES: usize = 16_384;

pub(crate) struct Receiver {
    /// `None` while this server lacks the secret of its seeds' series.
    keys: Option<(Keyring, Responder)>,
    pub nonces: Nonces,
    window: Window,
    greeter: Greeter,
    pending: Pending,
    /// By the id of the original, then in order of arrival.
    copies: BTreeMap<(u64, u64), ReturnPath>,
    forwards: Forwards,
    unanswered: Unanswered,
    plaintext: Box<Buffer>,
    run: Vec<u8>,
}

impl Receiver {
    pub fn new(local: &Local) -> Self {
        Self {
            keys: keys_of(local),
            nonces: Nonces::default(),
            window: Window::new(WINDOW_PACKETS, WINDOW_SPAN),
            greeter: Greeter::default(),
            pending: Pending::default(),
            copies: BTreeMap::new(),
            forwards: Forwards::default(),
            unanswered: Unanswered::default(),
            plaintext: Box::new([0; _]),
            run: Vec::new(),
        }
    }

    pub fn use_keys_of(&mut self, local: &Local) {
        self.keys = keys_of(local);
    }

    pub fn on_datagram(
        &mut self,
        path: ReturnPath,
        bytes: &[u8],
        local: &mut Local,
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        match Datagram::parse(bytes) {
            Ok(Datagram::Packet(packet)) => self.on_packet(path, &packet, local, out),
            Ok(Datagram::Hello(hello)) => {
                let (_, responder) = self.keys.as_ref().ok_or(Dropped::NotReady)?;
                self.greeter.on_hello(hello, path, responder, local, out)
            }
            Err(Malformed::Oversized) => Err(Dropped::Oversized),
            Ok(_) | Err(_) => Err(Dropped::Malformed),
        }
    }

    fn on_packet(
        &mut self,
        path: ReturnPath,
        sealed: &SealedPacket<'_>,
        local: &mut Local,
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        let time = local.stamp().ok_or(Dropped::NotReady)?.time();
        let (keyring, _) = self.keys.as_mut().ok_or(Dropped::NotReady)?;
        let opened = keyring
            .open(sealed, time, &mut self.plaintext)
            .map_err(|unopened| {
                if matches!(unopened, Unopened::Expired | Unopened::Forged) {
                    out.replies
                        .push(path, &Reply::expired(sealed.tag, keyring.key_id()));
                }
                match unopened {
                    Unopened::Expired => Dropped::Expired,
                    Unopened::NotYetKnown => Dropped::UnknownKey,
                    Unopened::Forged => Dropped::Forged,
                    Unopened::Malformed(_) => Dropped::Malformed,
                }
            })?;
        if self.nonces.sealer.is_none() {
            return Err(Dropped::NotReady);
        }
        let Opened {
            session,
            generation,
            epoch,
            body,
            ack_key,
        } = opened;
        let &SealedPacket {
            packet_number, tag, ..
        } = sealed;
        let (reports, bytes) = (body.reports.len() as u8, sealed.bytes.len() as u16);
        let packet = ToAnswer {
            session,
            epoch,
            ack_key,
            packet_number,
            tag,
            reports,
            bytes,
        };
        let class = Class::of(reports.into(), bytes.into());
        if let Err(wait) = local.shedder.admit(class, reports.into(), local.now) {
            let (verdict, sealer) = (
                (Verdict::overloaded(wait), Offer::default()),
                self.nonces.sealer.as_mut(),
            );
            out.replies
                .push_any(path, answers::to_packet(&packet, verdict, sealer, local));
            return Ok(());
        }
        let id = self.pending.next_id();
        if let Sighting::CopyOf(original) = self.window.sight(tag, id, local.now)
            && !self
                .pending
                .get_mut(original)
                .is_some_and(|slot| slot.only_shares_a_tag_with(&packet))
        {
            return self.on_copy(original, path, local, out);
        }

        let supports = body.extras.supports();
        let reports = Run::pack(body.reports, &mut self.run);
        let forwarded = Packet {
            session,
            generation,
            epoch,
            first: body.first,
            supports,
            reports,
        };
        self.forwards.push(
            &Forwarded::Packet {
                id,
                packet: forwarded,
            },
            local,
        );
        self.pending.push(Slot {
            arrived: local.now,
            path,
            about: About::Packet {
                packet,
                verdict: None,
            },
        });
        Ok(())
    }

    fn on_copy(
        &mut self,
        original: u64,
        path: ReturnPath,
        local: &mut Local,
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        let slot = self
            .pending
            .get_mut(original)
            .filter(|slot| local.now < slot.arrived + SHARE_FOR);
        match slot.map(|slot| &slot.about) {
            Some(About::Packet {
                packet,
                verdict: Some(verdict),
            }) => {
                let sealer = self.nonces.sealer.as_mut();
                out.replies
                    .push_any(path, answers::to_packet(packet, *verdict, sealer, local));
            }
            Some(About::Packet { .. }) if self.copies.len() < MAX_COPIES => {
                self.copies
                    .insert((original, local.counters.datagrams), path);
            }
            _ => return Err(Dropped::Replayed),
        }
        Ok(())
    }

    pub fn on_handshake(&mut self, worked: WorkedHandshake, local: &Local) -> Result<(), Dropped> {
        let (greeted, path) = self.greeter.on_worked(worked)?;
        let (id, session) = (self.pending.next_id(), greeted.session());
        let public_key = Fingerprint::of(session, greeted.certificate().public);
        let by_root = local
            .directory()
            .takes_the_word_of(greeted.certificate().issuer);
        self.forwards.push(
            &Forwarded::Hello {
                id,
                session,
                public_key,
                by_root,
            },
            local,
        );
        self.pending.push(Slot {
            arrived: local.now,
            path,
            about: About::Hello(Some(greeted)),
        });
        Ok(())
    }

    pub fn on_verdicts(
        &mut self,
        verdicts: Vec<(u64, Verdict)>,
        offer: Offer,
        local: &mut Local,
        out: &mut Outbox,
    ) {
        verdicts
            .iter()
            .for_each(|(id, _)| self.pending.prefetch(*id));
        verdicts
            .into_iter()
            .for_each(|(id, verdict)| self.on_verdict(id, verdict, offer, local, out));
    }

    fn on_verdict(
        &mut self,
        id: u64,
        verdict: Verdict,
        offer: Offer,
        local: &mut Local,
        out: &mut Outbox,
    ) {
        let Some(slot) = self.pending.get_mut(id) else {
            return;
        };
        match &mut slot.about {
            About::Packet {
                packet,
                verdict: kept @ None,
            } => {
                if matches!(verdict, Verdict::Saved { .. }) {
                    local
                        .counters
                        .latencies
                        .ack
                        .record(local.now.saturating_sub(slot.arrived));
                }
                let mut answer = |path, verdict| {
                    let sealer = self.nonces.sealer.as_mut();
                    out.replies
                        .push_any(path, answers::to_packet(packet, verdict, sealer, local));
                };
                answer(slot.path, (verdict, offer));
                // Only one datagram ever says "saved now".
                let for_copies = *kept.insert(match verdict {
                    Verdict::Saved { position, .. } => (Verdict::Saved { position, now: 0 }, offer),
                    other => (other, offer),
                });
                if !self.copies.is_empty() {
                    let copies = self
                        .copies
                        .extract_if((id, 0)..=(id, u64::MAX), |_, _| true);
                    copies.for_each(|(_, path)| answer(path, for_copies));
                }
            }
            About::Packet { .. } => {}
            About::Hello(greeted) => {
                let Some((keyring, _)) = &mut self.keys else {
                    return;
                };
                let answer =
                    |greeted: Box<_>| answers::to_hello(*greeted, (verdict, offer), keyring, local);
                out.replies
                    .push_any(slot.path, greeted.take().and_then(answer));
            }
        }
    }

    pub fn waiting(&self) -> Reach {
        self.forwards.waiting()
    }

    pub fn forward(&mut self, going: Reach, local: &mut Local) {
        self.forwards.send(going, &mut self.unanswered, local);
    }

    /// Asks again about all that `log` has yet to answer.
    pub fn resend(&self, log: LogId, local: &mut Local) {
        let LogId::Shard(shard) = log else { return };
        for waiting in self.unanswered.of(shard, &self.pending) {
            let mut batch = Vec::new();
            waiting.for_each(|forwarded| encoding::put(&forwarded, &mut batch));
            if !batch.is_empty() {
                local.request(log, RequestBody::Verdicts(batch.into()));
            }
        }
    }

    pub fn tick(&mut self, is_isolated: bool, local: &mut Local, out: &mut Outbox) {
        self.unanswered.forget_the_old(&self.pending, local.now);
        if is_isolated {
            // A vehicle that is refused tries again sooner than one that times out, and by then routes will
            // have moved.
            let shards = self
                .unanswered
                .owed_since(local.now.saturating_sub(replication::TICK));
            let waiting =
                shards.flat_map(|shard| self.unanswered.of(shard, &self.pending).flatten());
            let refusals = waiting
                .map(|forwarded| (forwarded.id(), Verdict::NO_LEADER))
                .collect();
            self.on_verdicts(refusals, Offer::default(), local, out);
        }
        // If no other report comes for a silent shard, this is what finds its new leader.
        for shard in self.overdue_shards(local.now) {
            local.notify(LogId::Shard(shard), Call::Ping);
        }
    }

    pub fn overdue_shards(&self, now: Duration) -> impl Iterator<Item = ShardId> {
        self.unanswered
            .owed_since(now.saturating_sub(REQUEST_TIMEOUT))
    }

    pub fn forget_the_old(&mut self, local: &mut Local) {
        let unanswered = self.pending.expire(local.now);
        if unanswered > 0 {
            *local
                .counters
                .dropped
                .entry(Dropped::Unanswered)
                .or_default() += unanswered;
            self.copies = self.copies.split_off(&(self.pending.first_id, 0));
        }
    }
}

fn keys_of(local: &Local) -> Option<(Keyring, Responder)> {
    let Directory {
        seeds,
        schedule,
        signed,
        ..
    } = &**local.directory();
    let secret = &local.gossip.secret_of(seeds.handshake_key())?.secret;
    // Retired roots and revoked enrollers too: their vehicles that were registered in time go on working.
    let issuers = local
        .directory()
        .roots()
        .so_far()
        .map(|(_, root)| root)
        .chain(signed.credentials.enrollers())
        .collect();
    Some((
        Keyring::new(secret, seeds, *schedule),
        Responder::trusting(secret, seeds, issuers, signed.rollovers.clone()),
    ))
}
