//! How the API's room is divided among callers, so that none can take what another needs.
//!
//! Every key has a few connections, and a little memory, that nobody else can use. Readers draw more from one pool and
//! admins from another, each up to a share of it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use api::{Holder, Identity};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const RESERVED_CONNECTIONS: usize = 16;
/// Connections, and also calls, which outlive a caller that hangs up. A read that crosses sites three times
/// takes about 100 ms, and one that waits for a failover takes a second, so this allows one caller 2,000 a second even then.
pub const MAX_FOR_ONE_IDENTITY: usize = 2048;
const POOL_CONNECTIONS: usize = 2 * MAX_FOR_ONE_IDENTITY;
const ENDED_CONNECTIONS: usize = 256;
/// Memory is for bodies that are on their way in or out. This much holds any page in binary.
const RESERVED_KIB: usize = 2 << 10;
/// A full page of the feed is some 4 MiB in JSON.
const MAX_KIB_FOR_ONE_IDENTITY: usize = 64 << 10;
const POOL_KIB: usize = 128 << 10;
/// An answer this short costs no more than its connection does, and a caller with no room left must be told so.
pub const FREE_ANSWER_BYTES: u64 = 8 << 10;

type KeyAndRole = ([u8; 32], &'static str);

pub struct Shares {
    me: Holder,
    readers: Pool,
    admins: Pool,
    /// By key, since a name's earlier key may be a thief's. Only the root makes these, so they are few. A provisioner
    /// can make servers, which is why all other servers count as one, under `None`. Likewise all that an issuer has
    /// given one role count as one, under its key.
    by_key: Mutex<BTreeMap<Option<KeyAndRole>, Share>>,
    /// All the keys that have ended have one between them.
    pub ended: Share,
}

struct Pool {
    connections: Stock,
    kib: Stock,
}

#[derive(Clone)]
pub struct Share {
    connections: Arc<Room>,
    kib: Arc<Room>,
    pub calls: Arc<Semaphore>,
}

/// Some that is reserved, and some more for as long as the pool has it.
struct Room {
    reserved: Stock,
    more: Stock,
    pool: Stock,
}

#[derive(Clone)]
struct Stock {
    permits: Arc<Semaphore>,
    /// How often a caller has been refused for want of it.
    shortages: Arc<AtomicU64>,
}

/// Room that is given back when this is dropped.
pub struct Taken {
    _permits: (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>),
}

fn permits(count: usize) -> Stock {
    Stock {
        permits: Arc::new(Semaphore::new(count)),
        shortages: Arc::default(),
    }
}

impl Stock {
    fn take(&self, count: u32) -> Option<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_many_owned(count).ok()
    }

    fn fall_short<T>(&self) -> Option<T> {
        self.shortages.fetch_add(1, Relaxed);
        None
    }
}

impl Shares {
    pub fn new(me: Holder) -> Self {
        let pool = |connections, kib| Pool {
            connections: permits(connections),
            kib: permits(kib),
        };
        let for_ended = pool(ENDED_CONNECTIONS, 0);
        Self {
            me,
            readers: pool(POOL_CONNECTIONS, POOL_KIB),
            admins: pool(POOL_CONNECTIONS, POOL_KIB),
            by_key: Mutex::default(),
            ended: Share::new(for_ended.connections, for_ended.kib),
        }
    }

    pub fn of(&self, who: &Holder) -> Share {
        let (connections, pool) = match who.identity {
            Identity::Reader(_) | Identity::Gateway(_) => {
                (self.readers.connections.clone(), &self.readers)
            }
            Identity::Admin(_) => (self.admins.connections.clone(), &self.admins),
            Identity::Server(_) | Identity::Scraper(_) => (permits(0), &self.admins),
            _ => (permits(0), &self.readers),
        };
        let is_other_server = matches!(who.identity, Identity::Server(_)) && who.key != self.me.key;
        let key = who.issuance.as_ref().map_or(who.key, |it| it.key);
        let mut by_key = self.by_key.lock().expect("no holder of the lock panics");
        by_key
            .entry((!is_other_server).then_some((key.0, who.identity.role_and_name().0)))
            .or_insert_with(|| Share::new(connections, pool.kib.clone()))
            .clone()
    }
}

impl Share {
    fn new(connections: Stock, kib: Stock) -> Self {
        let room = |reserved, max: usize, pool| {
            Arc::new(Room {
                reserved: permits(reserved),
                more: permits(max - reserved),
                pool,
            })
        };
        Self {
            connections: room(RESERVED_CONNECTIONS, MAX_FOR_ONE_IDENTITY, connections),
            kib: room(RESERVED_KIB, MAX_KIB_FOR_ONE_IDENTITY, kib),
            calls: permits(MAX_FOR_ONE_IDENTITY).permits,
        }
    }

    pub fn take_connection(&self) -> Option<Taken> {
        self.connections.take(1)
    }

    /// For when the server is short of descriptors.
    pub fn take_reserved_connection(&self) -> Option<Taken> {
        let Room { reserved, pool, .. } = &*self.connections;
        let _permits = (reserved.take(1).or_else(|| pool.fall_short())?, None);
        Some(Taken { _permits })
    }

    /// It rises whenever anyone is refused room of a kind that this share may be holding.
    pub fn shortages(&self) -> u64 {
        let stocks = [&self.connections, &self.kib].map(|it| [&it.more, &it.pool]);
        stocks
            .iter()
            .flatten()
            .map(|it| it.shortages.load(Relaxed))
            .sum()
    }

    pub fn take_memory(&self, bytes: usize) -> Option<Taken> {
        self.kib.take(bytes.div_ceil(1 << 10).try_into().ok()?)
    }
}

impl Room {
    fn take(&self, count: u32) -> Option<Taken> {
        let take = |from: &Stock| from.take(count).or_else(|| from.fall_short());
        let _permits = match self.reserved.take(count) {
            Some(reserved) => (reserved, None),
            None => (take(&self.more)?, Some(take(&self.pool)?)),
        };
        Some(Taken { _permits })
    }
}

#[cfg(test)]
mod tests {
    use directory::ServerId;

    use super::*;
    use crate::test_group::TestGroup;

    /// Each has a key of its own.
    fn holders() -> impl FnMut(Identity) -> Holder {
        let mut holder = TestGroup::found().server(1).holder().clone();
        move |identity| {
            holder.identity = identity;
            holder.key.0[0] = holder.key.0[0].wrapping_add(1);
            holder.clone()
        }
    }

    #[test]
    fn readers_that_take_all_they_can_leave_room_for_each_other_and_for_everyone_else() {
        let mut holder = holders();
        let me = holder(Identity::Server(ServerId(1)));
        let shares = Shares::new(me.clone());
        let take_all =
            |who: Holder| Vec::from_iter(std::iter::from_fn(|| shares.of(&who).take_connection()));

        let held: Vec<_> = (0..8)
            .map(|nth| take_all(holder(Identity::Reader(nth.to_string()))))
            .collect();

        assert_eq!(
            [held[0].len(), held[7].len()],
            [MAX_FOR_ONE_IDENTITY, RESERVED_CONNECTIONS]
        );
        let _strangers = take_all(holder(Identity::Server(ServerId(2))));
        assert_eq!(take_all(holder(Identity::Server(ServerId(3)))).len(), 0);
        assert_eq!(take_all(me).len(), RESERVED_CONNECTIONS);
        assert_eq!(
            take_all(holder(Identity::Admin("ada".into()))).len(),
            MAX_FOR_ONE_IDENTITY
        );
    }

    #[test]
    fn readers_together_hold_bounded_memory_and_none_of_an_admins() {
        let mut holder = holders();
        let shares = Shares::new(holder(Identity::Server(ServerId(1))));
        let take_all = |who: Holder| {
            Vec::from_iter(std::iter::from_fn(|| shares.of(&who).take_memory(1 << 20)))
        };

        let held = [(); 4].map(|()| take_all(holder(Identity::Reader("r".into()))));

        assert_eq!(held.each_ref().map(Vec::len), [64, 64, 6, 2]);
        assert_eq!(take_all(holder(Identity::Admin("ada".into()))).len(), 64);
    }
}
