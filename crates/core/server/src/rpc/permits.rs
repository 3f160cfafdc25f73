//! Keeps a second copy of a call that writes from being carried out, and so from undoing a later call or belying an answer.
//!
//! A call is sent again until it is answered, and any copy may be held up for any time. So a leader carries one out
//! only under a permit, which is good for its own term and a few seconds, and for that long it remembers its reply.

use std::{collections::BTreeMap, time::Duration};

use directory::LogId;

use crate::messages::{Once, Origin, Permit, Reply};

/// A log and its term, the caller's server and run, and the command.
type Key = (LogId, u64, u16, u64, u64);

#[derive(Default)]
pub(crate) struct Permits {
    /// Each is kept until every permit that has been seen with it has run out.
    replies: BTreeMap<Key, (Duration, Reply)>,
    prune_at: Duration,
}

impl Permits {
    /// The reply of the leader of `log` in `term`. An error is a permit, which waits for no commit.
    pub fn carry_out(
        &mut self,
        (log, term): (LogId, u64),
        origin: Origin,
        once: Option<Once>,
        now: Duration,
        carry_out: impl FnOnce() -> Option<Reply>,
    ) -> Result<Option<Reply>, Permit> {
        let Some(Once { command, permit }) = once else {
            return Ok(carry_out());
        };
        let until = now + Permit::GOOD_FOR;
        if now >= self.prune_at {
            self.replies.retain(|_, (until, _)| *until > now);
            self.prune_at = now + Permit::GOOD_FOR / 4;
        }
        // What an earlier term drafted may never have been committed.
        let key = (log, term, origin.server.0, origin.run, command);
        let earlier = self.replies.remove(&key);
        // A caller that waits for a slow commit needs no new permit to be told the same again.
        if earlier.is_none() && (permit.term != term || permit.until <= now) {
            return Err(Permit { term, until });
        }
        let reply = earlier.map(|(_, reply)| reply).or_else(carry_out);
        self.replies
            .extend(reply.clone().map(|reply| (key, (until, reply))));
        Ok(reply)
    }
}
