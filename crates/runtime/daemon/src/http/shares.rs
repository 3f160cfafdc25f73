//! How the API's room is divided among callers, so that none can take what another needs.
//!
//! Every identity has a few connections that nobody else can use. Readers draw more from one pool and admins
//! from another, each up to a share of it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use api::Identity;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const RESERVED_CONNECTIONS: usize = 16;
/// Connections, and also calls, which outlive a caller that hangs up. A read that crosses sites three times
/// takes about 100 ms, so this allows one caller 5,000 a second.
pub const MAX_FOR_ONE_IDENTITY: usize = 512;
const POOL_CONNECTIONS: usize = 2048;

pub struct Shares {
    me: Identity,
    readers: Arc<Semaphore>,
    admins: Arc<Semaphore>,
    /// Only the root makes names, so they are few. A provisioner can make servers, which is why all other
    /// servers count as one, under `None`.
    by_identity: Mutex<BTreeMap<Option<Identity>, Share>>,
}

struct Share {
    reserved: Arc<Semaphore>,
    from_pool: Arc<Semaphore>,
    calls: Arc<Semaphore>,
}

/// Room for one connection, which is given back when this is dropped.
pub struct Place {
    pub calls: Arc<Semaphore>,
    _permits: Vec<OwnedSemaphorePermit>,
}

fn permits(count: usize) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(count))
}

impl Shares {
    pub fn new(me: Identity) -> Self {
        let (readers, admins) = (permits(POOL_CONNECTIONS), permits(POOL_CONNECTIONS));
        Self {
            me,
            readers,
            admins,
            by_identity: Mutex::default(),
        }
    }

    pub fn take(&self, who: &Identity) -> Option<Place> {
        let pool = match who {
            Identity::Reader(_) => Some(&self.readers),
            Identity::Admin(_) => Some(&self.admins),
            _ => None,
        };
        let name =
            Some(who.clone()).filter(|who| *who == self.me || !matches!(who, Identity::Server(_)));
        let mut by_identity = self
            .by_identity
            .lock()
            .expect("no holder of the lock panics");
        let share = by_identity.entry(name).or_insert_with(|| Share {
            reserved: permits(RESERVED_CONNECTIONS),
            from_pool: permits(MAX_FOR_ONE_IDENTITY - RESERVED_CONNECTIONS),
            calls: permits(MAX_FOR_ONE_IDENTITY),
        });
        let take = |from: &Arc<Semaphore>| from.clone().try_acquire_owned().ok();
        let _permits = match take(&share.reserved) {
            Some(reserved) => vec![reserved],
            None => vec![take(&share.from_pool)?, take(pool?)?],
        };
        Some(Place {
            calls: share.calls.clone(),
            _permits,
        })
    }
}

#[cfg(test)]
mod tests {
    use directory::ServerId;

    use super::*;

    #[test]
    fn readers_that_take_all_they_can_leave_room_for_each_other_and_for_everyone_else() {
        let me = Identity::Server(ServerId(1));
        let shares = Shares::new(me.clone());
        let take_all = |who: Identity| Vec::from_iter(std::iter::from_fn(|| shares.take(&who)));

        let held: Vec<_> = (0..8)
            .map(|nth| take_all(Identity::Reader(nth.to_string())))
            .collect();

        assert_eq!(
            [held[0].len(), held[7].len()],
            [MAX_FOR_ONE_IDENTITY, RESERVED_CONNECTIONS]
        );
        let _strangers = take_all(Identity::Server(ServerId(2)));
        assert_eq!(take_all(Identity::Server(ServerId(3))).len(), 0);
        assert_eq!(take_all(me).len(), RESERVED_CONNECTIONS);
        assert_eq!(
            take_all(Identity::Admin("ada".into())).len(),
            MAX_FOR_ONE_IDENTITY
        );
    }
}
