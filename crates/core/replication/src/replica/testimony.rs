//! What a follower's answers to heartbeats vouch for, should it be a witness. See `witnesses.rs`.

use crate::Index;

/// What the others had saved at a moment after which a follower was still in our term.
#[derive(Default)]
pub(super) struct Testimony {
    pub through: Index,
    /// A round of heartbeats, and what they had saved when it was sent.
    asked: Option<(u64, Index)>,
}

impl Testimony {
    pub fn on_heartbeat(&mut self, round: u64, saved: Index) {
        self.asked.get_or_insert((round, saved));
    }

    pub fn on_heartbeat_reply(&mut self, round: u64) {
        if let Some((_, saved)) = self.asked.take_if(|(asked, _)| *asked <= round) {
            self.through = saved;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_vouches_for_no_entry_that_is_later_than_the_heartbeat_it_answers() {
        let mut testimony = Testimony::default();
        testimony.on_heartbeat(2, 10);
        testimony.on_heartbeat(3, 11);
        testimony.on_heartbeat_reply(1);
        assert_eq!(testimony.through, 0);
        testimony.on_heartbeat_reply(2);
        testimony.on_heartbeat(4, 12);
        testimony.on_heartbeat_reply(3);
        assert_eq!(testimony.through, 10);
        testimony.on_heartbeat_reply(5);
        assert_eq!(testimony.through, 12);
    }
}
