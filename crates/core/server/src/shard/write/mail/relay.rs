//! Commands for the vehicles that a gateway writes for. It gets them by the rules of `delivery`, as a vehicle would.

use directory::{Directory, GroupVersion};
use types::mail::{Answer, Errand, Fetched, Outcome, Refused, RelayedReceipt};
use wire::{Fingerprint, Handled, MAX_RESULT_BYTES, PublicKey, Receipt, SessionId};

use super::{
    Leader, LeaderView,
    lost_letters::{inverted, is_for},
};
use crate::{
    context::Context,
    shard::state::{
        Stage,
        mail::{Change, Mailboxes},
        mail_marks::Marks,
    },
};

impl Leader {
    /// With `None`, the gateway calls again.
    pub(super) fn relay(
        &mut self,
        gateway: &str,
        errands: &[Errand],
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<Answer> {
        self.note_gateway(gateway, view)?;
        let (key, mut answer) = (keys::key_of_gateway(gateway), Answer::default());
        for errand @ &Errand { session, .. } in errands {
            if !self.stage.accepts(session) {
                continue;
            }
            let mut refused = if !self.is_given_to(session, key, view) {
                Some(Refused::NotGiven)
            } else if self.session(session, view).revoked || view.is_given_up {
                Some(Refused::VehicleRevoked)
            } else {
                None
            };
            if refused.is_none() {
                let receipt = errand.receipt.as_ref();
                refused = receipt.and_then(|it| self.take_relayed(session, it, view).err());
            }
            if refused.is_none() && errand.fetch && self.next_letter(session, view.date).is_some() {
                answer.fetched.push(Fetched {
                    session,
                    name: view.index.name(session).map(String::from),
                    envelope: self.offer_next(session, view, cx)?.into(),
                });
            }
            answer.outcomes.push(Outcome {
                session,
                commands: Vec::new(),
                refused,
            });
        }
        Some(answer)
    }

    fn take_relayed(
        &mut self,
        session: SessionId,
        relayed: &RelayedReceipt,
        view: &LeaderView<'_>,
    ) -> Result<(), Refused> {
        let receipt = Receipt {
            id: relayed.id,
            handled: relayed.handled,
            result: &relayed.result,
            digest: relayed.digest.as_ref().map_or(&[], |it| it),
        };
        if receipt.result.len() > MAX_RESULT_BYTES || !self.take_receipt(session, receipt, view) {
            return Err(Refused::NoRoom);
        }
        // A vehicle has no use for this answer, but whoever writes a gateway needs to know that a result went nowhere.
        let is_kept = self.mail.boxes.letters(session).any(|(letter, batch)| {
            let is_its_own = batch.heading.id == receipt.id && is_for(receipt, letter, batch);
            let has_as_much = |kept: Handled| kept.is_finished() || !receipt.handled.is_finished();
            is_its_own && letter.progress.handled.is_some_and(has_as_much)
                || batch.heading.id == inverted(receipt.id)
        });
        is_kept.then_some(()).ok_or(Refused::NoSuchCommand)
    }

    fn is_given_to(&self, session: SessionId, key: PublicKey, view: &LeaderView<'_>) -> bool {
        let its = self.session(session, view).public_key;
        its == Some(Fingerprint::of(session, key))
    }

    /// Records that it has asked for commands. `None` if the log cannot say so yet. A closed shard only leads it onward.
    pub(super) fn note_gateway(&mut self, gateway: &str, view: &LeaderView<'_>) -> Option<()> {
        if matches!(self.stage, Stage::Open { .. })
            && !self.mail.boxes.marks.gateways.contains(gateway)
        {
            (self.ledger.version >= GroupVersion::V4).then_some(())?;
            self.change_mail(Change::Mark(Marks::of_a_gateway(gateway)), view);
        }
        Some(())
    }

    /// What a gateway may see of a page of the feed. The end of one letter may uncover another that has not changed,
    /// so a mailbox's next letter stands for any of its others.
    pub(super) fn cut_down_for(&self, gateway: &str, page: &mut Answer, view: &LeaderView<'_>) {
        let key = keys::key_of_gateway(gateway);
        page.last_missed = None;
        page.outcomes
            .retain(|it| self.is_given_to(it.session, key, view));
        for outcome in &mut page.outcomes {
            if let Some(next) = self.next_letter(outcome.session, view.date) {
                outcome.commands = vec![Mailboxes::status(next)];
            }
            for status in &mut outcome.commands {
                (status.progress.handled, status.progress.result) = (None, None);
            }
        }
    }

    /// See [`Answer::never_fetched`].
    pub(super) fn never_fetched(
        &self,
        outcomes: &[Outcome],
        view: &LeaderView<'_>,
        directory: &Directory,
    ) -> Vec<SessionId> {
        let absent = (directory.signed.credentials.iter()).filter_map(|it| match &it.holder {
            directory::Identity::Gateway(name)
                if !self.mail.boxes.marks.gateways.contains(name) =>
            {
                Some(keys::key_of_gateway(name))
            }
            _ => None,
        });
        let absent =
            Vec::from_iter(absent.filter(|_| directory.group_version() >= GroupVersion::V4));
        let waits = |it: &&Outcome| it.commands.iter().any(|it| it.progress.state.is_pending());
        let waiting = outcomes.iter().filter(waits).map(|it| it.session);
        waiting
            .filter(|it| absent.iter().any(|key| self.is_given_to(*it, *key, view)))
            .collect()
    }
}
