//! When its peers' word can tell a server that has just started who has been revoked, with none from the control group.
//!
//! The peers that answer first are the nearest, which are the likeliest to have been down with it and to have missed the
//! same news. So no few of them will do while another may yet answer: it hears out all that it asks. If some stay silent
//! it is cut off from those, and knows as much as a server that had been running would.

use std::{collections::BTreeSet, time::Duration};

use directory::ServerId;

/// With this server they make three, so at least one is not on a disk that was rolled back.
pub(super) const PEERS_TO_MATCH: usize = 2;
/// It outlasts a reconnection.
const WAIT_FOR_THE_SILENT: Duration = Duration::from_secs(3);
/// A peer may claim a later directory for ever, and give none that is valid.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// What an answer shows of its sender's directory.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Shown {
    /// It knows nothing that we do not.
    Same,
    Later,
    Other,
}

#[derive(Default)]
pub(super) struct Vouchers {
    matched: BTreeSet<ServerId>,
    /// Whether one is in another site. A site's servers go down and come back together.
    has_matched_afar: bool,
    /// When the first answer came, and when the wait for the rest last began.
    waiting_since: Option<(Duration, Duration)>,
    suffice: bool,
}

impl Vouchers {
    pub fn on_answer(&mut self, peer: ServerId, is_afar: bool, shown: Shown, now: Duration) {
        let (_, latest) = self.waiting_since.get_or_insert((now, now));
        match shown {
            Shown::Same => {
                self.matched.insert(peer);
                self.has_matched_afar |= is_afar;
            }
            Shown::Later => *latest = now,
            Shown::Other => {}
        }
    }

    /// Call it after each answer. `asked` are the peers that are being asked.
    pub fn weigh(&mut self, asked: &BTreeSet<ServerId>, now: Duration) {
        let has_waited = self.waiting_since.is_some_and(|(first, latest)| {
            now >= (latest + WAIT_FOR_THE_SILENT).min(first + LONGEST_WAIT)
        });
        self.suffice |= self.matched.len() >= PEERS_TO_MATCH
            && self.has_matched_afar
            && (has_waited || asked.is_subset(&self.matched));
    }

    pub fn has_any(&self) -> bool {
        !self.matched.is_empty()
    }

    pub fn suffice(&self) -> bool {
        self.suffice
    }
}

#[cfg(test)]
mod tests {
    use super::{Shown::*, *};

    /// Whether they suffice after each answer, given with its second. Server 2 is in our site, and 3 to 5 are not.
    fn after<const N: usize>(answers: [(u16, Shown, u64); N]) -> [bool; N] {
        let (mut vouchers, asked) = (Vouchers::default(), [2, 3, 4, 5].map(ServerId).into());
        answers.map(|(peer, shown, second)| {
            let now = Duration::from_secs(second);
            vouchers.on_answer(ServerId(peer), peer > 2, shown, now);
            vouchers.weigh(&asked, now);
            vouchers.suffice()
        })
    }

    /// Bug 4278.
    #[test]
    fn the_first_peers_to_answer_do_not_speak_for_the_rest() {
        assert_eq!(
            after([2, 3, 4, 5].map(|peer| (peer, Same, 9))),
            [false, false, false, true]
        );
    }

    #[test]
    fn silent_peers_are_awaited_for_a_few_seconds() {
        assert_eq!(
            after([(2, Same, 9), (3, Same, 9), (3, Same, 11), (3, Same, 12)]),
            [false, false, false, true]
        );
    }

    #[test]
    fn a_later_directory_is_awaited_for_longer_but_not_for_ever() {
        assert_eq!(
            after([
                (2, Same, 0),
                (3, Same, 0),
                (4, Later, 28),
                (3, Same, 29),
                (4, Later, 30)
            ]),
            [false, false, false, false, true]
        );
    }
}
