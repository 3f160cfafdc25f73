//! Checks that the group can take one of the root's orders, before the root's folder is changed for it.
//!
//! A folder that has rolled, or noted a removal, refuses most commands until the group has followed.

use anyhow::ensure;
use api::{Client, sizes::MAX_ORDER_BYTES};
use orders::Members;

use crate::{group::Group, survey, text};

/// For what is not known yet, such as the next series' secret.
const SLACK_BYTES: usize = 2 << 10;

#[derive(Clone, Copy)]
pub enum Order {
    FreshRekey,
    Recover,
    UnsafeRecovery,
}

impl Order {
    /// Whether servers of this release take one whose variable part has that many bytes.
    pub fn fits(bytes: usize) -> bool {
        bytes + SLACK_BYTES <= MAX_ORDER_BYTES
    }

    /// Fails unless each of `servers` that answers would take it.
    pub fn check_size(self, bytes: usize, group: &Group, servers: &Members) -> anyhow::Result<()> {
        ensure!(
            Self::fits(bytes),
            "the order would be {} MiB, and servers take {}, so it was not given. If a thief has had the root key and has \
             added records, run `wrenfield root roll --stolen`",
            bytes.div_ceil(1 << 20),
            MAX_ORDER_BYTES >> 20
        );
        let earlier_limit = match self {
            Self::FreshRekey | Self::Recover => 1 << 20,
            Self::UnsafeRecovery => 16 << 10,
        };
        if bytes + SLACK_BYTES > earlier_limit {
            let mut earlier = survey::ask_each(group, servers, Client::server_status);
            earlier.retain(|_, it| is_before_large_orders(&it.version));
            ensure!(
                earlier.is_empty(),
                "the order is too large for the release on {}, so it was not given. Restart them on this release, one at \
                 a time, and run this again. The upgrade need not be finalised",
                text::servers(&Vec::from_iter(earlier.into_keys()))
            );
        }
        Ok(())
    }
}

fn is_before_large_orders(release: &str) -> bool {
    (["0.1.", "0.2.", "0.3.", "0.4."].iter()).any(|it| release.starts_with(it))
}
