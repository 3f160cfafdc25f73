//! Where each leader's entries ended, long after the log has let go of them.
//!
//! A snapshot of a running server cannot show whether its last entries were committed or overruled. A restore learns that
//! from here. See journal/bug-603-a-later-disk-costs-the-last-entry.md.

use directory::{GroupVersion, Milestone};

use super::State;

/// About 6 KB of each checkpoint, and three years of a change of leader every day. Past it the oldest is forgotten.
const MAX_TERMS: usize = 1024;

impl State {
    /// Call for each entry, once it is applied.
    pub fn extend_term(&mut self, at: Milestone) {
        match self.term_ends.last_mut() {
            Some(end) if end.term == at.term => *end = at,
            _ if self.ledger.version < GroupVersion::V2 => {}
            _ => {
                self.term_ends.push(at);
                let excess = self.term_ends.len().saturating_sub(MAX_TERMS);
                self.term_ends.drain(..excess);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_terms_each_keep_their_last_entry() {
        let mut state = State::new(wire::ShardId(0));
        state.ledger.version = GroupVersion::V2;
        let at = |index| Milestone {
            term: index / 3,
            index,
        };
        let end = 3 * (MAX_TERMS as u64 + 2);
        (0..end).for_each(|it| state.extend_term(at(it)));

        assert_eq!(state.term_ends, Vec::from_iter((8..end).step_by(3).map(at)));
    }
}
