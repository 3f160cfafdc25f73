//! How a shard's room for mail is shared among senders, and when it splits for more. See journal/a-rollout-fits.md.

use directory::{Directory, GroupVersion, Identity};
use types::mail::MAX_BYTES;

use super::{Leader, MAX_BYTES_FOR_CANCELS};
use crate::shard::state::Index;

/// Beyond [`MAX_BYTES`], each sender may still have an equal share of this pending.
const RESERVED_BYTES: u64 = 4 << 20;
/// The reserve ends here. That is above what cancels can fill, and below the limit for late results.
const MAX_BYTES_WITH_RESERVE: u64 = MAX_BYTES_FOR_CANCELS + (1 << 20);
/// Ended letters are forgotten within an hour or so of this, so it is pending ones that keep a shard here.
const SPLIT_FROM_BYTES: u64 = MAX_BYTES / 4 * 3;
/// Shards never merge. One with fewer sessions has room for four commands to each, so its senders must wait.
const SPLIT_FROM_SESSIONS: usize = 32_000;
/// With fewer, it is not a rollout that fills the shard.
const SPLIT_FROM_PENDING: u64 = 32_000;

impl Leader {
    /// Whether `sender` may add so many bytes. It is cheap to ask again with more.
    pub(super) fn room_for(&self, sender: &str, directory: &Directory) -> impl Fn(u64) -> bool {
        let (boxes, reserve) = (&self.mail.boxes, std::cell::OnceCell::new());
        let left_of_its_share = move || {
            let senders = directory.signed.credentials.in_force();
            let senders =
                senders.filter(|it| matches!(it.holder, Identity::Sender(_)) && !it.revoked);
            let share = RESERVED_BYTES / senders.count().max(1) as u64;
            share.saturating_sub(boxes.pending_bytes_of(sender))
        };
        move |added| match boxes.totals().bytes + added {
            ..=MAX_BYTES => true,
            total => {
                total <= MAX_BYTES_WITH_RESERVE && added <= *reserve.get_or_init(left_of_its_share)
            }
        }
    }

    pub fn needs_a_split_for_mail(&self, index: &Index) -> bool {
        let totals = self.mail.boxes.totals();
        self.ledger.version >= GroupVersion::V4
            && totals.bytes > SPLIT_FROM_BYTES
            && totals.pending > SPLIT_FROM_PENDING
            && index.sessions() > SPLIT_FROM_SESSIONS
    }
}
