//! The part of a server that vehicles talk to: open a packet, put it to its shard, seal the verdict.
//!
//! It knows nothing about any session, so it makes no difference which server a route leads to.
//! Nor does it share any state with the rest of its server: [`ingress`](crate::ingress) connects the two.

mod admission;
mod answers;
mod forwards;
mod greeter;
mod interface;
mod pending;
mod unanswered;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use forwards::Forwards;
pub(crate) use forwards::Reach;
use greeter::Greeter;
pub use greeter::{Handshake, WorkedHandshake};
pub(crate) use interface::{Config, Now, Output};
use keys::{AckSealer, Keyring, Opened, Responder, Sighting, Unopened, Window};
use pending::{About, Pending, SHARE_FOR, Slot, ToAnswer};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use unanswered::Unanswered;
use wire::{Buffer, Datagram, Fingerprint, Hello, Malformed, Reply, SealedPacket, ShardId};

use crate::{
    Counters, Dropped, ReturnPath, encoding,
    messages::{Forwarded, Packet, Verdict},
    overload::Shedder,
    rpc::REQUEST_TIMEOUT,
    shard::state::{KeyStep, Run},
};

/// The window only saves shards some work, so it is kept small enough to stay in the cache.
const WINDOW_PACKETS: usize = 7_000;
const WINDOW_SPAN: Duration = Duration::from_secs(5);
/// Copies that wait for their original's verdict. Beyond this they are dropped.
const MAX_COPIES: usize = 16_384;

pub(crate) struct Receiver {
    config: Config,
    keys: Option<(Keyring, Responder)>,
    sealer: Option<AckSealer>,
    window: Window,
    greeter: Greeter,
    pending: Pending,
    /// By the id of the original, then in order of arrival.
    copies: BTreeMap<(u64, u64), ReturnPath>,
    copies_seen: u64,
    forwards: Forwards,
    unanswered: Unanswered,
    plaintext: Box<Buffer>,
    run: Vec<u8>,
    rng: ChaCha12Rng,
}

impl Receiver {
    pub fn new(config: Config, seed: [u8; 32]) -> Self {
        Self {
            keys: config.keys(),
            config,
            sealer: None,
            window: Window::new(WINDOW_PACKETS, WINDOW_SPAN),
            greeter: Greeter::default(),
            pending: Pending::default(),
            copies: BTreeMap::new(),
            copies_seen: 0,
            forwards: Forwards::default(),
            unanswered: Unanswered::default(),
            plaintext: Box::new([0; _]),
            run: Vec::new(),
            rng: ChaCha12Rng::from_seed(seed),
        }
    }

    pub fn configure(&mut self, config: Config) {
        (self.keys, self.config) = (config.keys(), config);
    }

    /// Abandons what is left of the last sealer's.
    pub fn use_nonces(&mut self, sealer: AckSealer) {
        self.sealer = Some(sealer);
    }

    /// `None` until it has been given any.
    pub fn nonces_left(&self) -> Option<u32> {
        self.sealer.as_ref().map(AckSealer::remaining)
    }

    /// Returns the datagram if it is a hello, for [`Self::on_hello`].
    pub fn on_datagram(
        &mut self,
        now: Now,
        path: ReturnPath,
        bytes: &[u8],
        shedder: &mut Shedder,
        out: &mut Output<'_>,
    ) -> Option<Hello> {
        out.counters.datagrams += 1;
        let handled = match Datagram::parse(bytes) {
            Ok(Datagram::Packet(packet)) => self.on_packet(now, path, &packet, shedder, out),
            Ok(Datagram::Hello(hello)) => return Some(hello),
            Err(Malformed::Oversized) => Err(Dropped::Oversized),
            Ok(_) | Err(_) => Err(Dropped::Malformed),
        };
        if let Err(reason) = handled {
            out.counters.count(reason);
        }
        None
    }

    fn on_packet(
        &mut self,
        now: Now,
        path: ReturnPath,
        sealed: &SealedPacket<'_>,
        shedder: &mut Shedder,
        out: &mut Output<'_>,
    ) -> Result<(), Dropped> {
        let time = now.group.ok_or(Dropped::NotReady)?;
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
        if self.sealer.is_none() {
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
        let class = match shedder.classify_and_admit(session, reports, bytes.into(), now.monotonic)
        {
            Ok(class) => class,
            Err(wait) => {
                let verdict = (Verdict::overloaded(wait), KeyStep::default());
                let (directory, sealer) = (&self.config.directory, self.sealer.as_mut());
                let reply = answers::to_packet(
                    &packet,
                    verdict,
                    now.group,
                    directory,
                    sealer,
                    out.counters,
                );
                out.replies.push_any(path, reply);
                return Ok(());
            }
        };
        let id = self.pending.next_id();
        if let Sighting::CopyOf(original) = self.window.sight(tag, id, now.monotonic)
            && !self
                .pending
                .get_mut(original)
                .is_some_and(|slot| slot.only_shares_a_tag_with(&packet))
        {
            return self.on_copy(now, original, path, out);
        }

        let supports = body.extras.supports();
        let reports = Run::pack(body.reports, &mut self.run);
        let forwarded = Packet {
            session,
            generation,
            epoch,
            first: body.first,
            supports,
            class,
            reports,
        };
        self.forwards.push(
            &Forwarded::Packet {
                id,
                packet: forwarded,
            },
            &self.config,
        );
        self.pending.push(Slot {
            arrived: now.monotonic,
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
        now: Now,
        original: u64,
        path: ReturnPath,
        out: &mut Output<'_>,
    ) -> Result<(), Dropped> {
        let slot = self
            .pending
            .get_mut(original)
            .filter(|slot| now.monotonic < slot.arrived + SHARE_FOR);
        match slot.map(|slot| &slot.about) {
            Some(About::Packet {
                packet,
                verdict: Some(verdict),
            }) => {
                let (directory, sealer) = (&self.config.directory, self.sealer.as_mut());
                let reply = answers::to_packet(
                    packet,
                    *verdict,
                    now.group,
                    directory,
                    sealer,
                    out.counters,
                );
                out.replies.push_any(path, reply);
            }
            Some(About::Packet { .. }) if self.copies.len() < MAX_COPIES => {
                self.copies_seen += 1;
                self.copies.insert((original, self.copies_seen), path);
            }
            _ => return Err(Dropped::Replayed),
        }
        Ok(())
    }

    /// Returns the curve work that the hello needs, if it is to get any.
    pub fn on_hello(
        &mut self,
        now: Now,
        path: ReturnPath,
        hello: Hello,
        out: &mut Output<'_>,
    ) -> Option<Handshake> {
        let keys = self.keys.as_ref().ok_or(Dropped::NotReady);
        keys.and_then(|(_, responder)| {
            self.greeter
                .on_hello(now, hello, path, responder, &mut self.rng, out.replies)
        })
        .map_err(|reason| out.counters.count(reason))
        .ok()
    }

    pub fn on_handshake(&mut self, now: Duration, worked: WorkedHandshake) -> Result<(), Dropped> {
        let (greeted, path) = self.greeter.on_worked(worked)?;
        let (id, session) = (self.pending.next_id(), greeted.session());
        let public_key = Fingerprint::of(session, greeted.certificate().public);
        let by_root = self
            .config
            .directory
            .takes_the_word_of(greeted.certificate().issuer);
        self.forwards.push(
            &Forwarded::Hello {
                id,
                session,
                public_key,
                by_root,
            },
            &self.config,
        );
        self.pending.push(Slot {
            arrived: now,
            path,
            about: About::Hello(Some(greeted)),
        });
        Ok(())
    }

    pub fn on_verdicts(
        &mut self,
        now: Now,
        verdicts: Vec<(u64, Verdict)>,
        key_step: KeyStep,
        out: &mut Output<'_>,
    ) {
        verdicts
            .iter()
            .for_each(|(id, _)| self.pending.prefetch(*id));
        verdicts
            .into_iter()
            .for_each(|(id, verdict)| self.on_verdict(now, id, verdict, key_step, out));
    }

    fn on_verdict(
        &mut self,
        now: Now,
        id: u64,
        verdict: Verdict,
        key_step: KeyStep,
        out: &mut Output<'_>,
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
                    let took = now.monotonic.saturating_sub(slot.arrived);
                    out.counters.latencies.ack.record(took);
                }
                let mut answer = |path, verdict| {
                    let (directory, sealer) = (&self.config.directory, self.sealer.as_mut());
                    let reply = answers::to_packet(
                        packet,
                        verdict,
                        now.group,
                        directory,
                        sealer,
                        out.counters,
                    );
                    out.replies.push_any(path, reply);
                };
                answer(slot.path, (verdict, key_step));
                // Only one datagram ever says "saved now".
                let for_copies = *kept.insert(match verdict {
                    Verdict::Saved {
                        position, proof, ..
                    } => (
                        Verdict::Saved {
                            position,
                            now: 0,
                            proof,
                        },
                        key_step,
                    ),
                    other => (other, key_step),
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
                let reply = greeted.take().and_then(|greeted| {
                    answers::to_hello(
                        *greeted,
                        (verdict, key_step),
                        now.group,
                        keyring,
                        &mut self.rng,
                        out.counters,
                    )
                });
                out.replies.push_any(slot.path, reply);
            }
        }
    }

    pub fn waiting(&self) -> Reach {
        self.forwards.waiting()
    }

    /// The batches that are to be put to their shards now.
    pub fn forward(
        &mut self,
        now: Duration,
        going: Reach,
    ) -> impl Iterator<Item = (ShardId, Bytes)> {
        let unanswered = &mut self.unanswered;
        self.forwards
            .take(going)
            .map(move |(shard, batch, last_id)| {
                unanswered.push(shard, &batch, last_id, now);
                (shard, batch)
            })
    }

    /// What `shard` has yet to answer, as batches that can be put to it again.
    pub fn unanswered(&self, shard: ShardId) -> impl Iterator<Item = Bytes> {
        self.unanswered
            .of(shard, &self.pending)
            .filter_map(|waiting| {
                let mut batch = Vec::new();
                waiting.for_each(|forwarded| encoding::put(&forwarded, &mut batch));
                (!batch.is_empty()).then(|| batch.into())
            })
    }

    pub fn tick(&mut self, now: Now, is_isolated: bool, out: &mut Output<'_>) {
        self.unanswered.forget_the_old(&self.pending, now.monotonic);
        if is_isolated {
            // A vehicle that is refused tries again sooner than one that times out, and by then routes will
            // have moved.
            let shards = self
                .unanswered
                .owed_since(now.monotonic.saturating_sub(replication::TICK));
            let waiting =
                shards.flat_map(|shard| self.unanswered.of(shard, &self.pending).flatten());
            let refusals = waiting
                .map(|forwarded| (forwarded.id(), Verdict::NO_LEADER))
                .collect();
            self.on_verdicts(now, refusals, KeyStep::default(), out);
        }
    }

    pub fn overdue_shards(&self, now: Duration) -> impl Iterator<Item = ShardId> {
        self.unanswered
            .owed_since(now.saturating_sub(REQUEST_TIMEOUT))
    }

    /// Forgets the packets that need no more answers, or have waited too long for one.
    pub fn expire(&mut self, now: Duration, counters: &mut Counters) {
        let unanswered = self.pending.expire(now);
        if unanswered > 0 {
            *counters.dropped.entry(Dropped::Unanswered).or_default() += unanswered;
            self.copies = self.copies.split_off(&(self.pending.first_id, 0));
        }
    }
}
