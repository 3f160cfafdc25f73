//! What a leader has for a vehicle: word that a command waits, or the answer to its request for one.

use bytes::Bytes;
use directory::GroupVersion;
use keys::WallTime;
use types::mail::{Heading, State};
use wire::{Envelope, Handled, MailReply, MailRequest, Piece, Receipt, SessionId, Waiting};

use super::{
    Leader, LeaderView, MAX_BYTES_FOR_LATE_RESULTS, Standing,
    lost_letters::{inverted, is_for},
    standing,
};
use crate::{
    context::Context,
    messages::{Forwarded, Mail, Uncommitted, Verdict},
    shard::state::mail::{Batch, Letter, Step},
};

impl Leader {
    /// Call with each verdict. It must be withheld with that.
    #[inline]
    pub(in crate::shard::write) fn mail_for(
        &mut self,
        forwarded: &Forwarded<'_>,
        verdict: Verdict<Uncommitted>,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<(u64, Mail)> {
        let mail = match *forwarded {
            _ if !matches!(verdict, Verdict::Saved { .. }) => return None,
            Forwarded::Mail { request, bytes, .. } => {
                let request = MailRequest::parse(request)?;
                Mail::Reply(self.reply_to(forwarded.session(), request, bytes, view, cx)?)
            }
            _ => self.word_for(forwarded.session(), view)?,
        };
        Some((forwarded.id(), mail))
    }

    /// Word that a command waits, for a packet that has been saved.
    #[inline]
    pub(in crate::shard::write) fn word_for(
        &self,
        session: SessionId,
        view: &LeaderView<'_>,
    ) -> Option<Mail> {
        if self.mail.boxes.totals().pending == 0 {
            return None;
        }
        let (_, batch) = self.next_letter(session, view.date)?;
        Some(Mail::Waiting(waiting(batch)))
    }

    /// One at a time, so that none overtakes another. One that the vehicle has is still offered, in case it has lost
    /// its flash.
    pub(super) fn next_letter(
        &self,
        session: SessionId,
        date: WallTime,
    ) -> Option<(&Letter, &Batch)> {
        let mut letters = self.mail.boxes.letters(session);
        let next = letters.find(|(it, batch)| it.is_pending() && date < batch.heading.expires);
        next.filter(|(it, _)| it.progress.state != State::Held)
    }

    /// Returns false if there is no room for its result.
    pub(super) fn take_receipt(
        &mut self,
        session: SessionId,
        receipt: Receipt<'_>,
        view: &LeaderView<'_>,
    ) -> bool {
        let (id, handled) = match receipt.handled {
            Handled::Failed if self.ledger.version < GroupVersion::V4 => {
                (receipt.id, Handled::Done)
            }
            handled => (receipt.id, handled),
        };
        let (boxes, result) = (&self.mail.boxes, Bytes::copy_from_slice(receipt.result));
        let Some((letter, its)) = boxes.letters(session).find(|it| it.1.heading.id == id) else {
            return !handled.is_finished()
                || self.adopt_result(session, id, (handled, result), view);
        };
        if !is_for(receipt, letter, its) {
            if !handled.is_finished() {
                return true;
            }
            let (batch, is_pending) = (letter.batch, letter.is_pending());
            let is_kept = self.adopt_result(session, inverted(id), (handled, result), view);
            if is_kept && is_pending && receipt.digest.is_empty() && self.last_loss(view).is_some()
            {
                self.reject_as_a_repeat(session, batch, view);
            }
            return is_kept;
        }
        let (batch, state) = (letter.batch, letter.progress.state);
        let is_full = boxes.totals().bytes > MAX_BYTES_FOR_LATE_RESULTS;
        let is_of_a_lost_copy = !letter.progress.may_have_arrived
            && matches!(handled, Handled::Received | Handled::Done | Handled::Failed)
            && self.last_loss(view).is_some();
        match state {
            State::Abandoned if is_full => return false,
            State::Held if letter.progress.handled == Some(handled) => {}
            _ if is_of_a_lost_copy && !letter.is_pending() && handled.is_finished() => {
                if is_full {
                    return false;
                }
                self.add_done_letter(
                    session,
                    Heading::clone(&its.heading),
                    (handled, Some(result)),
                    view,
                );
            }
            _ => {
                if is_of_a_lost_copy {
                    self.mark_as_offered(session, batch, view);
                }
                self.take_step(session, batch, Step::Receipt(handled, result), view);
                // Unless that has ended it, only an operator may let it be offered again.
                if state == State::Held {
                    let may_have_arrived = false;
                    self.take_step(session, batch, Step::Hold { may_have_arrived }, view);
                }
            }
        }
        true
    }

    /// With no reply, the vehicle asks again.
    #[cold]
    fn reply_to(
        &mut self,
        session: SessionId,
        request: MailRequest<'_>,
        packet_bytes: u16,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<Bytes> {
        if request
            .receipt
            .is_some_and(|it| !self.take_receipt(session, it, view))
        {
            return None;
        }
        self.tidy_mailbox(session, view, cx);
        let mut reply = MailReply {
            waiting: Waiting::default(),
            piece: None,
        };
        let Some((_, batch)) = self.next_letter(session, view.date) else {
            return Some(reply.to_bytes().into());
        };
        reply.waiting = waiting(batch);
        let offer = |offset| Some((offset, self.offer_next(session, view, cx)?));
        let offered = request.fetch.and_then(offer);
        reply.piece = (offered.as_ref())
            .map(|(offset, envelope)| Piece::of(envelope, *offset, packet_bytes.into()));
        Some(reply.to_bytes().into())
    }

    /// The next letter's envelope, which must be withheld. `None` if there is none, or its sender's record has yet to come.
    pub(super) fn offer_next(
        &mut self,
        session: SessionId,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<Vec<u8>> {
        let (letter, batch) = self.next_letter(session, view.date)?;
        let signature = letter.signature.as_ref()?;
        let Standing::Good(record) = standing(&batch.heading.sender, cx.directory()) else {
            return None;
        };
        let (record, root_signature) = record.as_signed(cx.directory().group);
        let envelope = Envelope {
            command: batch.heading.with(&batch.payload),
            signature: **signature,
            root_signature: root_signature.0,
            record: &record,
        };
        let (envelope, batch) = (envelope.to_bytes(), letter.batch);
        self.take_step(session, batch, Step::Offer, view);
        Some(envelope)
    }
}

fn waiting(
    Batch {
        heading, payload, ..
    }: &Batch,
) -> Waiting {
    let (setting, sender) = (heading.setting.len(), heading.sender.name.len());
    Waiting::of(Envelope::most_bytes(setting, payload.len(), sender))
}
