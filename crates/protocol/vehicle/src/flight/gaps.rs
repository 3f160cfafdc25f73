//! Fills a gap without sending again what came after it.
//!
//! A shard keeps for a while the packets that it has answered with Gap, and saves them once the gap is filled. It promises
//! nothing of the kind, so on any sign that it has not, the vehicle goes back.

use core::ops::Range;

use super::Flight;

/// What a packet is to a gap.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Role {
    #[default]
    None,
    /// Its reports have yet to be sent again.
    Missing,
    /// It was answered with Gap.
    Beyond,
    /// It repeats a missing one's reports.
    Filler,
}

impl Flight {
    /// The reports that must be sent again before any others.
    pub fn missing(&self) -> Option<Range<u64>> {
        let mut lost = self.with_role(Role::Missing);
        let first = lost.next()?;
        let all = first.start..lost.last().unwrap_or(first).end;
        // They may no longer fit as many packets as they did.
        let sent_to = self.with_role(Role::Filler).last().map(|it| it.end);
        Some(sent_to.filter(|it| all.contains(it)).unwrap_or(all.start)..all.end)
    }

    /// The end of all that is in flight or beyond a gap.
    pub(super) fn furthest(&self) -> Option<u64> {
        let kept = self.with_role(Role::Beyond).map(|it| it.end);
        kept.chain(self.in_flight().map(|it| it.expected.end.next))
            .max()
    }

    /// The packet at `index` has met a gap, so those in flight before it were lost. Says whether it is enough to fill that.
    pub(super) fn plan_to_fill(&mut self, index: usize) -> bool {
        let is_unsent = self.missing().is_some();
        let (through, after) =
            self.packets[self.abandoned..].split_at_mut(index + 1 - self.abandoned);
        let has_failed = through.iter().any(|it| it.role == Role::Filler);
        let Some((packet, lost)) = through.split_last_mut().filter(|_| !has_failed) else {
            return false;
        };
        let is_explained = match lost.last() {
            Some(last) => {
                !is_unsent && last.expected.end.next == packet.expected.span().range().start
            }
            None => is_unsent || after.iter().any(|it| it.role == Role::Filler),
        };
        if is_explained {
            lost.iter_mut().for_each(|it| it.role = Role::Missing);
            (packet.role, self.abandoned, self.is_filling) = (Role::Beyond, index + 1, true);
        }
        is_explained
    }

    /// The role of a packet that is being sent, and that ends at `end`.
    pub(super) fn take_role(&mut self, end: u64) -> Role {
        let Some(missing) = self.missing() else {
            // No answer is coming that could tell of what the shard kept.
            if self.is_empty() {
                self.stop_filling();
            }
            return Role::None;
        };
        if end >= missing.end {
            let lost = self
                .packets
                .iter_mut()
                .filter(|it| it.role == Role::Missing);
            lost.for_each(|it| it.role = Role::None);
        }
        Role::Filler
    }

    pub(super) fn stop_filling_once_saved(&mut self) {
        if self.with_role(Role::Beyond).next().is_none() {
            self.stop_filling();
        }
    }

    pub(super) fn stop_filling(&mut self) {
        if core::mem::take(&mut self.is_filling) {
            (self.packets.iter_mut()).for_each(|it| it.role = Role::None);
        }
    }

    fn with_role(&self, role: Role) -> impl Iterator<Item = Range<u64>> {
        let packets = self.packets.iter().take_while(|_| self.is_filling);
        (packets.filter(move |it| it.role == role)).map(|it| it.expected.span().range())
    }
}
