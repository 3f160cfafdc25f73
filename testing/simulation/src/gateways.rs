//! A gateway that follows `docs/gateway.md`, and a judge of each answer that it gets.
//!
//! All its reports are alike, so only their number tells them apart. Each vehicle has one process that writes. Some have a
//! rival too, which only claims them. So the judge knows, after any answer, where the session may stand.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use server::{
    Answer, GatewayBatch, GatewayPart, PartOutcome, Query, Refusal, Request, ShardAnswer,
    ShardRequest, Writer,
};
use wire::{Fingerprint, Position, PublicKey, SessionId};

use crate::{World, event_queue::ms, operator::Purpose, promises::report, world::FOUNDED};

const KEY: PublicKey = PublicKey([1; 32]);
const SAVED_WITHIN: Duration = Duration::from_secs(30);

pub(crate) struct Gateway {
    rng: ChaCha8Rng,
    vans: Vec<Van>,
    calls_made: u64,
    is_reporting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Chooses,
    Claims,
    HasARival,
}

#[derive(Debug)]
struct Van {
    session: SessionId,
    kind: Kind,
    /// `None` until the group has issued one.
    writer: Option<u32>,
    /// Where the next part begins, once the group has said.
    from: Option<Position>,
    /// The size of that part, or 0 between parts.
    reports: u8,
    /// Some try of it had no answer, or was told to try again.
    may_be_saved: bool,
    /// A claim had no answer, so it may yet fence a later one.
    has_a_stray_claim: bool,
    /// The call that it awaits, and whether that has the part.
    call: Option<(u64, bool)>,
    /// When it calls next, whether or not it has been answered.
    due: Duration,
    made: u64,
    confirmed: u64,
}

impl Van {
    fn part(&self, writer: Writer, expected: Option<Position>) -> GatewayPart {
        let count = expected.map_or(0, |_| self.reports.into());
        GatewayPart {
            session: self.session,
            key: Fingerprint::of(self.session, KEY),
            expected,
            reports: vec![report(self.session, 0).into(); count],
            writer,
            made: Vec::new(),
        }
    }

    fn next_call(&self) -> GatewayPart {
        match (self.kind, self.writer) {
            (Kind::Chooses, _) => self.part(Writer::OfBatch, self.from),
            (_, Some(writer)) => self.part(Writer::Issued(writer), self.from),
            (_, None) => self.part(Writer::Wanted, None),
        }
    }

    fn on_no_answer(&mut self, had_the_part: bool) {
        self.may_be_saved |= had_the_part;
        self.has_a_stray_claim |= !had_the_part;
    }

    fn on_outcome(&mut self, outcome: PartOutcome, had_the_part: bool) {
        let first = self.from.map_or(0, |it| it.next);
        let end = first + u64::from(self.reports);
        let is_true = match outcome {
            PartOutcome::TryAgain(_) | PartOutcome::OverQuota(_) => {
                return self.on_no_answer(had_the_part);
            }
            PartOutcome::Claimed(writer, at) => {
                self.writer = Some(writer);
                self.from.get_or_insert(at);
                at.next == first || at.next == end && self.may_be_saved
            }
            PartOutcome::Saved(at, _) if !had_the_part => self.from.insert(at).next == 0,
            PartOutcome::Saved(at, _) => {
                (self.from, self.reports, self.may_be_saved) = (Some(at), 0, false);
                self.confirmed = at.next;
                at.next == end
            }
            // The guide has it send them again, and record that they may be there twice.
            PartOutcome::Doubtful(at) => {
                let may_doubt = self.kind == Kind::HasARival || self.has_a_stray_claim;
                self.from = Some(at);
                std::mem::take(&mut self.may_be_saved) && may_doubt && at.next == end
            }
            PartOutcome::Fenced(_) => {
                self.writer = None;
                self.kind == Kind::HasARival || self.kind == Kind::Claims && self.has_a_stray_claim
            }
            _ => false,
        };
        assert!(
            is_true,
            "a gateway was told {outcome:?} of {first}..{end}, and is now {self:?}"
        );
    }
}

impl World {
    /// Gives a few more vehicles to a gateway, which reports for them from then on. The group must be whole.
    pub(crate) fn begin_gateway(&mut self, seed: u64) {
        let (first, _) = self.spare_session(0);
        let kinds = [Kind::Chooses, Kind::Claims, Kind::HasARival];
        let van = |(nth, kind): (u64, _)| Van {
            session: SessionId(first.0 - 4 * nth),
            kind,
            writer: None,
            from: None,
            reports: 0,
            may_be_saved: false,
            has_a_stray_claim: false,
            call: None,
            due: Duration::ZERO,
            made: 0,
            confirmed: 0,
        };
        let vans = Vec::from_iter((0..6).zip(kinds.into_iter().cycle()).map(van));
        // Or the storm would go on to revoke these.
        self.run_until_commands_are_done();
        let endings = std::mem::take(&mut self.endings);
        for &Van { session, .. } in &vans {
            let public_key = Fingerprint::of(session, KEY);
            self.command(Request::ReplaceKey {
                session,
                public_key,
            });
        }
        self.run_until_commands_are_done();
        self.endings = endings;
        self.gateway = Some(Gateway {
            rng: ChaCha8Rng::seed_from_u64(seed ^ 1 << 60),
            vans,
            calls_made: 0,
            is_reporting: true,
        });
    }

    pub(crate) fn gateways_sessions(&self) -> impl Iterator<Item = SessionId> {
        let vans = self.gateway.iter().flat_map(|it| &it.vans);
        vans.map(|it| it.session)
    }

    /// Call in each of the operator's rounds.
    pub(crate) fn work_the_gateway(&mut self) {
        let (now, Some(mut gateway)) = (self.now(), self.gateway.take()) else {
            return;
        };
        let mut calls = Vec::new();
        for van in gateway.vans.iter_mut().filter(|it| it.due <= now) {
            if let Some((_, had_the_part)) = van.call.take() {
                van.on_no_answer(had_the_part);
            }
            if van.reports == 0 && !gateway.is_reporting {
                continue;
            } else if van.reports == 0 {
                van.reports = gateway.rng.random_range(1..4);
            }
            let end = van.from.map_or(0, |it| it.next) + u64::from(van.reports);
            (van.made..end).for_each(|_| self.promises.fell_due(van.session, now));
            van.made = van.made.max(end);
            let part = van.next_call();
            gateway.calls_made += 1;
            van.call = Some((gateway.calls_made, part.expected.is_some()));
            van.due = now + ms([1000, 9000, 9000][gateway.rng.random_range(0..3)]);
            calls.push((gateway.calls_made, part));
            if van.kind == Kind::HasARival && gateway.is_reporting && gateway.rng.random_bool(0.3) {
                calls.push((0, van.part(Writer::Wanted, None)));
            }
        }
        self.gateway = Some(gateway);
        for (number, part) in calls {
            let shard = self.directory().layout.shard_of(part.session);
            let (writer, parts) = (FOUNDED.as_secs() as u32, vec![part]);
            let batch = ShardRequest::Gateway(GatewayBatch { writer, parts });
            let request = Request::AtShard(shard.expect("its site has a root"), batch.into());
            self.ask(request, Purpose::Gateway(number));
        }
    }

    pub(crate) fn on_gateways_answer(&mut self, number: u64, answer: Result<Answer, Refusal>) {
        let now = self.now();
        let mut vans = self.gateway.iter_mut().flat_map(|it| &mut it.vans);
        let Some(van) = vans.find(|it| it.call.is_some_and(|call| call.0 == number)) else {
            return;
        };
        let (_, had_the_part) = van.call.take().expect("it was found by that");
        van.due = now + ms(300);
        match answer {
            Ok(Answer::OfShard(ShardAnswer::Parts(it))) => van.on_outcome(it[0], had_the_part),
            // A server that is behind may think that the group has yet to be upgraded.
            Err(Refusal::NotFinalised | Refusal::NotMigrated) => {}
            Err(refusal) if refusal.is_transient() => van.on_no_answer(had_the_part),
            other => panic!("a gateway was told {other:?}, as {van:?}"),
        }
        self.promises.confirmed(van.session, van.confirmed, now);
    }

    /// Call while the group is whole. Returns how many reports it has had confirmed.
    pub(crate) fn audit_gateway(&mut self) -> u64 {
        let Some(gateway) = &mut self.gateway else {
            return 0;
        };
        gateway.is_reporting = false;
        self.run_until(SAVED_WITHIN, |world| {
            let mut vans = world.gateway.iter().flat_map(|it| &it.vans);
            let stuck = vans.find(|it| it.reports > 0);
            stuck.map(|it| format!("a gateway cannot save for {it:?}"))
        });
        let vans = self.gateway.iter().flat_map(|it| &it.vans);
        let counts = Vec::from_iter(vans.map(|it| (it.session, it.confirmed)));
        for &(session, confirmed) in &counts {
            let by_admin = true;
            match self.read(Query::Summary { session, by_admin }) {
                Ok(Answer::Summary(Some(it))) if it.reports == confirmed && it.alarm.is_none() => {}
                other => panic!("a gateway saved {confirmed} reports of {session}: {other:?}"),
            }
        }
        (self.gateway.iter_mut()).for_each(|it| it.is_reporting = true);
        counts.iter().map(|it| it.1).sum()
    }
}
