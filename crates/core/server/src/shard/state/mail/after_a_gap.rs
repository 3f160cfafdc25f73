//! Applies changes to mailboxes that have missed some earlier ones, for a restore.
//!
//! A step names its letter by the number of the change that accepted it. Numbers begin again with each millisecond, so
//! those after the gap come out as their leader's did.

use std::sync::Arc;

use bytes::Bytes;
use types::mail::{Progress, State, last_change_before};
use wire::{CommandId, Handled, SessionId};

use super::{Batch, CHANGE_BITS, Change, Dated, Letter, Mailboxes, Step};

/// Set in the number of a batch that was accepted in the gap, so that it is no other's. No millisecond has so many changes.
const OF_THE_GAP: u64 = 1 << (CHANGE_BITS - 1);

impl Mailboxes {
    /// `are_interleaved` if the changes come from several logs, which have each counted by themselves.
    pub fn apply_after_a_gap(&mut self, dated: &Dated, are_interleaved: bool) {
        let take = |this: &mut Self, session, batch, step| {
            let change = Change::Step(session, batch, step);
            this.apply(&Dated { change, ..*dated }, |_| {});
        };
        match dated.change {
            // It is a child's, and the others' mailboxes are here too.
            Change::Clear => {}
            Change::Accept(ref sending) => {
                for &(session, _) in &sending.vehicles {
                    let same =
                        (self.letters(session)).find(|it| it.1.heading.id == sending.heading.id);
                    if let Some(forgotten_in_the_gap) = same.map(|it| it.0.batch) {
                        take(self, session, forgotten_in_the_gap, Step::Forget);
                    }
                }
                self.apply(dated, |_| {});
            }
            Change::Step(session, named, ref step) => {
                let found = self.batch_meant(session, named, are_interleaved);
                let earliest = last_change_before(dated.time);
                let last = self.last_change.max(earliest);
                take(self, session, found.unwrap_or(named), step.clone());
                // Its leader counted it, even if it changes nothing here.
                self.last_change = last.saturating_add(u64::from(!matches!(step, Step::Forget)));
                if let (None, Step::Receipt(handled, result)) = (found, step)
                    && handled.is_finished()
                {
                    self.keep_result(session, named | OF_THE_GAP, (*handled, result), dated);
                }
            }
            _ => {
                // A gateway's later stop could vouch for reports that were only in the gap.
                let stops = std::mem::take(&mut self.stops);
                self.apply(dated, |_| {});
                self.stops = stops;
            }
        }
    }

    fn batch_meant(&self, session: SessionId, named: u64, are_interleaved: bool) -> Option<u64> {
        let batches = self.letters(session).map(|it| it.0.batch);
        match Vec::from_iter(batches.filter(|it| it >> CHANGE_BITS == named >> CHANGE_BITS))[..] {
            [only] if are_interleaved => Some(only),
            ref all => ([named | OF_THE_GAP].into_iter())
                .chain((!are_interleaved).then_some(named))
                .find(|it| all.contains(it)),
        }
    }

    /// The command's id and sender were only in the gap, so it gets an id of its own.
    fn keep_result(
        &mut self,
        session: SessionId,
        batch: u64,
        (handled, result): (Handled, &Bytes),
        dated: &Dated,
    ) {
        let id = CommandId(u128::from(batch).to_be_bytes());
        let from = Batch {
            heading: Arc::new(Batch::heading_without_a_sender(id, dated.date)),
            payload: Bytes::new(),
            letters: 0,
            pending: 0,
            states: Default::default(),
        };
        let letter = Letter {
            batch,
            change: self.last_change,
            signature: None,
            is_overtaken: false,
            is_offer_presumed: false,
            first_fed: None,
            progress: Progress {
                state: State::Done,
                may_have_arrived: true,
                changed: dated.date,
                handled: Some(handled),
                result: Some(result.clone()),
            },
        };
        self.add(session, letter, &from);
        self.mailbox_mut(session).letters.sort_by_key(|it| it.batch);
    }
}
