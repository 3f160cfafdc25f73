//! What a leader writes for a server or an operator, and not for a vehicle: nonce grants, rekeys, new keys,
//! revocations and erasures. Gateways' batches and calls about mailboxes pass through here too.

use std::mem;

use directory::{Asked, Erasure, ErasureScope, GroupVersion, ServerId};
use keys::WallTime;
use types::{ShardAnswer, ShardRequest};
use wire::{Fingerprint, Prefix, SessionId};

use super::leader::{Leader, LeaderView};
use crate::{
    Answer, KeyRecord, Refusal,
    context::{Context, LEASE},
    messages::{Call, Reply},
    shard::state::endings::{Owed, Witness},
    shard::state::{Command, Stage, entry::Record},
};

impl Leader {
    /// Drafts what a call asks for. The reply, if there is to be one, must be withheld.
    pub fn carry_out(
        &mut self,
        call: &Call,
        via: ServerId,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<Reply> {
        match *call {
            Call::GrantNonces => {
                let grant = self.ledger.next_grant()?;
                self.command(Command::GrantNonces, view);
                let restoration = cx.directory().restoration();
                let min_series = restoration.map_or(0, |it| it.key.series);
                return Some(Reply::Nonces { grant, min_series });
            }
            Call::Rekey { id } if self.ledger.rekeys.contains(&id) => {}
            Call::Rekey { .. } if !self.ledger.may_rekey_in(view.epochs.period) => {
                return Some(Reply::Answer(Err(Refusal::TooManyRekeys)));
            }
            Call::Rekey { id } => self.rekey(id, view),
            Call::ReachSeries(series) if cx.directory().seeds.series() >= series => {}
            Call::Revoke { session } if self.stage.accepts(session) => self.revoke(session, view),
            Call::ReplaceKey {
                session,
                public_key,
                renew,
            } if self.stage.accepts(session) => {
                if let Err(refusal) = self.replace_key(session, public_key, renew, view) {
                    return Some(Reply::Answer(Err(refusal)));
                }
            }
            Call::AtShard(ref request) if let ShardRequest::Gateway(batch) = &**request => {
                return Some(Reply::Answer(self.judge_gateway(batch, via, view)));
            }
            Call::ClearAlarms(session) => return self.clear_alarms(session, view),
            Call::AtShard(ref request) if let ShardRequest::Workshop(request) = &**request => {
                let answer = self.serve_workshop(request, view);
                let answer = answer.map(|it| it.map(ShardAnswer::Replacements));
                return Some(
                    answer.map_or(Reply::Done, |it| Reply::Answer(it.map(Answer::OfShard))),
                );
            }
            Call::Reinstate(ref records)
                if GroupVersion::needed_by(records) > self.ledger.version =>
            {
                return None;
            }
            Call::AtShard(ref request)
                if let ShardRequest::CountCommand { id, only_from } = &**request =>
            {
                return self.count_command(*id, only_from.as_deref(), view, cx.directory());
            }
            Call::Mail(ref request) => return self.serve_mail(request, view, cx),
            Call::Reinstate(ref records) => records.iter().for_each(|it| self.reinstate(it, view)),
            Call::Erase { scope, .. } if GroupVersion::needed_by(&scope) > self.ledger.version => {
                return None;
            }
            Call::Erase {
                session,
                below,
                scope,
                mail_before,
            } if self.stage.has_had(session) => {
                return self.erase(session, (below, mail_before), scope, view, cx);
            }
            // The caller has found that we look after the folders of that site, which a restore has lost. If the site is
            // added again, its new log learns of the erasure only at a sweep. So it is done only once the bytes have gone.
            Call::Erase { session, scope, .. }
                if !cx.directory().keepers_of(session.prefix()).is_empty() =>
            {
                let is_known = self.draft_erasure(session, (0, WallTime(0)), scope, view, cx);
                let erasures = &view.state.manifest.erasures;
                let count = erasures.count_through(session);
                if erasures.due() < count {
                    self.command(Command::Purge, view);
                }
                if !is_known || !(1..=erasures.finished()).contains(&count) {
                    return None;
                }
            }
            _ => return None,
        }
        Some(Reply::Done)
    }

    /// The record may be older than what we have, since a copy of the disks may be later than the backup.
    pub fn reinstate(&mut self, record: &KeyRecord, view: &LeaderView<'_>) {
        let id = record.session;
        if !self.stage.accepts(id) {
            return;
        }
        for replacement in record.replacements.iter().filter(|it| it.session == id) {
            self.restate_replacement(replacement, view);
        }
        let owed = Owed::by(&self.session(id, view), record, Witness::Backup);
        if let Some(key) = record.public_key {
            for _ in 0..owed.keys {
                self.repeat_key(id, key, view);
            }
            if let Some(name) = &record.name {
                self.register(&[(id, key, name.clone())], true, view).ok();
            }
        }
        if owed.revocation {
            self.revoke(id, view);
        }
    }

    /// A repeat changes nothing, so it neither fences off the new device nor undoes a later revocation. To end the
    /// revocation of the same key, the caller must show that it knows of it.
    fn replace_key(
        &mut self,
        id: SessionId,
        public_key: Fingerprint,
        renew: Option<u8>,
        view: &LeaderView<'_>,
    ) -> Result<(), Refusal> {
        let session = self.session(id, view);
        let key_serial = session.generation.get().key_serial();
        if { session.public_key } == Some(public_key) {
            if !session.revoked {
                return Ok(());
            } else if renew != Some(key_serial) {
                return Err(Refusal::KeyRevoked { key_serial });
            }
        }
        self.give_key(id, public_key, view);
        self.set_apart_from_workshops(id, public_key, view);
        Ok(())
    }

    pub(super) fn give_key(
        &mut self,
        id: SessionId,
        public_key: Fingerprint,
        view: &LeaderView<'_>,
    ) {
        if self.ledger.version >= GroupVersion::V4 {
            self.command(Command::NoteNewKey(id, view.time), view);
        }
        self.repeat_key(id, public_key, view);
    }

    fn repeat_key(&mut self, id: SessionId, public_key: Fingerprint, view: &LeaderView<'_>) {
        let mut session = self.session(id, view);
        self.meter.forgive(id);
        self.note_where_its_gateway_stops(id, &session, view);
        let record = Record::ReplaceKey {
            session: id,
            public_key,
        };
        session.apply_judged(&record, view.time, None);
        self.draft.push(&record);
        self.change(id, session);
        self.hold_mail(id, view);
        self.back_up_for(id);
    }

    /// Comes before any packet is judged. A vehicle that has since been given a new key is left alone.
    pub fn revoke_blocked_names(&mut self, prefix: Prefix, view: &LeaderView<'_>, cx: &Context) {
        let names = &cx.directory().blocked_names;
        // A child can look up its sessions only once its `Open` has been applied.
        let is_open = |stage| matches!(stage, Stage::Open { .. });
        if self.blocked_names_seen != names.count()
            && is_open(self.stage)
            && is_open(view.state.stage)
        {
            self.blocked_names_seen = names.count();
            for id in names.sessions_under(prefix).flat_map(SessionId::choices) {
                if self.stage.accepts(id) && !self.session(id, view).is_a_vehicles() {
                    self.revoke(id, view);
                }
            }
        }
    }

    /// A closed shard, and a feed that is far behind, are read without a quorum's word. So the reply waits for the
    /// caller's repeat until no earlier leader can still hold a lease, and give the reports out. Its clock may run at
    /// half its pace.
    fn erase(
        &mut self,
        session: SessionId,
        bounds: (u64, WallTime),
        scope: ErasureScope,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<Reply> {
        self.draft_erasure(session, bounds, scope, view, cx);
        let is_done =
            view.now >= self.since + 2 * LEASE && !self.keeps_mail_for_a_child(session, cx);
        is_done.then(|| match self.stage.children() {
            Some(children) => Reply::Closed { children },
            None => Reply::Done,
        })
    }

    /// Returns whether it had been applied already.
    fn draft_erasure(
        &mut self,
        session: SessionId,
        (below, mail_before): (u64, WallTime),
        scope: ErasureScope,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> bool {
        let may_have_lost_descendants = self.ledger.version >= GroupVersion::V4
            && self.stage.parent().is_none()
            && self.stage.children().is_some()
            && cx.layout().unsafe_recoveries.count > 0;
        let last_cut = (view.state.manifest.cuts.last().map(|it| it.at))
            .or(may_have_lost_descendants.then_some(Asked::WITHOUT_A_CUT));
        let saved = self.session(session, view).position.next;
        let asked = match scope {
            ErasureScope::Repeated(asked) => asked,
            _ => Asked {
                stretch: cx.directory().stretch(),
                below,
                at: view.time.max(view.state.time),
                all_before: last_cut
                    .filter(|_| scope == ErasureScope::All)
                    .unwrap_or_default(),
                dated: (self.ledger.version >= GroupVersion::V4).then_some(mail_before),
                until: scope.until(),
            },
        };
        let below = below.min(saved);
        let is_new = view.state.manifest.would_erase(session, below, &asked);
        let mail_before =
            self.erase_mail_as_asked(session, (asked.below, mail_before), scope, is_new, view, cx);
        // It may add nothing to the root's own history, and yet their folders need a purge.
        let needs_a_purge = (asked.all_before == Asked::WITHOUT_A_CUT
            || last_cut == Some(Asked::WITHOUT_A_CUT) && scope != ErasureScope::Numbered)
            && !(view.state.manifest.erasures.of(session)).any(|it| it.asked.includes(&asked));
        let mail_before = mail_before.max(self.mail_to_purge(None, needs_a_purge));
        if is_new || mail_before > WallTime(0) {
            self.command(
                Command::Erase {
                    session,
                    below,
                    asked,
                    mail_before,
                },
                view,
            );
            self.back_up_for(session);
            return false;
        }
        true
    }

    /// The lost entries may have said that the bytes were gone, so it is purged at once.
    pub fn repeat_erasure(&mut self, erasure: &Erasure, view: &LeaderView<'_>, cx: &Context) {
        let (session, mut asked, manifest) = (erasure.session, erasure.asked, &view.state.manifest);
        // The lost entries may have raised the version too.
        asked
            .dated
            .take_if(|_| self.ledger.version < GroupVersion::V4);
        asked
            .until
            .take_if(|_| self.ledger.version < GroupVersion::V5);
        let known = (manifest.erasures).first_of_mail(session, asked.below, erasure.mail_before);
        let lacks_its_date = erasure.is_of_mail() && known.is_none();
        let is_lacking = lacks_its_date || manifest.would_erase(session, erasure.below, &asked);
        let has_erased_any = is_lacking && self.erase_mail_again(erasure, view, cx);
        let mail_before = self.mail_to_purge(
            lacks_its_date.then_some(erasure.mail_before),
            has_erased_any,
        );
        let below = erasure.below.min(self.session(session, view).position.next);
        if manifest.would_erase(session, below, &asked) || mail_before > WallTime(0) {
            self.command(
                Command::Erase {
                    session,
                    below,
                    asked,
                    mail_before,
                },
                view,
            );
            self.command(Command::Purge, view);
        }
    }

    pub(super) fn revoke(&mut self, id: SessionId, view: &LeaderView<'_>) {
        let mut session = self.session(id, view);
        if !mem::replace(&mut session.revoked, true) {
            self.draft.push(&Record::Revoke { session: id });
            self.change(id, session);
            self.hold_mail(id, view);
            self.back_up_for(id);
        }
    }
}
