//! A map from session ids, laid out so that a batch of lookups waits for memory only once.
//!
//! A busy shard's table is far larger than the cache, and each replica looks up every report in one.
//! The standard map finds an entry by two reads, the second of which depends on the first. Here a
//! session is in one cache line whose place follows from its id alone, so a whole batch can be fetched
//! side by side. Sessions are never removed, which leaves nothing else to build.

use std::mem;

use wire::SessionId;

use crate::prefetch::prefetch_start;

/// Fuller than this, a search would too often run on into lines that were not fetched.
const MAX_PERCENT_FULL: usize = 70;

#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct WholeLine;

#[derive(Clone, Copy)]
#[repr(align(16))]
pub(crate) struct QuarterLine;

#[derive(Clone, Copy)]
struct Slot<T, Size>(Option<(SessionId, T)>, [Size; 0]);

/// A session is in its home slot, or in the first that was free after it.
pub(crate) struct Table<T, Size = WholeLine> {
    slots: Vec<Slot<T, Size>>,
    len: usize,
}

impl<T: Copy + Default, Size: Copy> Table<T, Size> {
    pub fn with_room_for(sessions: usize) -> Self {
        const {
            assert!(
                size_of::<Slot<T, Size>>() == align_of::<Size>(),
                "a session must fit in its share of a cache line"
            )
        };
        let slots = (sessions * 100 / MAX_PERCENT_FULL + 1).next_power_of_two();
        Self {
            slots: vec![Slot(None, []); slots],
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// In no order.
    pub fn ids(&self) -> impl Iterator<Item = SessionId> {
        self.slots
            .iter()
            .filter_map(|slot| Some(slot.0.as_ref()?.0))
    }

    pub fn get(&self, id: SessionId) -> Option<&T> {
        self.slots[self.place(id)]
            .0
            .as_ref()
            .map(|(_, session)| session)
    }

    /// Adds the session if it is new.
    pub fn get_or_add(&mut self, id: SessionId) -> &mut T {
        self.get_or_add_and(id, || {})
    }

    #[inline]
    pub fn get_or_add_and(&mut self, id: SessionId, on_added: impl FnOnce()) -> &mut T {
        if (self.len + 1) * 100 > self.slots.len() * MAX_PERCENT_FULL {
            self.grow();
        }
        let place = self.place(id);
        let slot = &mut self.slots[place].0;
        if slot.is_none() {
            self.len += 1;
            on_added();
        }
        &mut slot.get_or_insert((id, T::default())).1
    }

    pub fn prefetch(&self, id: SessionId) {
        let home = self.home(id);
        prefetch_start(&self.slots[home]);
        prefetch_start(&self.slots[self.wrap(home + 1)]);
    }

    /// Where the session is, or would go. Some slot is always free.
    fn place(&self, id: SessionId) -> usize {
        let mut place = self.home(id);
        while self.slots[place].0.is_some_and(|(there, _)| there != id) {
            place = self.wrap(place + 1);
        }
        place
    }

    /// Session ids are certified by the root, so nobody can choose them to collide.
    fn home(&self, id: SessionId) -> usize {
        let spread = id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(spread) * self.slots.len() as u128) >> 64) as usize
    }

    fn wrap(&self, place: usize) -> usize {
        place & (self.slots.len() - 1)
    }

    fn grow(&mut self) {
        let doubled = vec![Slot(None, []); self.slots.len() * 2];
        for (id, session) in mem::replace(&mut self.slots, doubled)
            .into_iter()
            .filter_map(|slot| slot.0)
        {
            let place = self.place(id);
            self.slots[place] = Slot(Some((id, session)), []);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_holds_what_a_map_would_at_every_size() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut sessions, mut expected) = (
            Table::<u64>::with_room_for(0),
            BTreeMap::<SessionId, u64>::new(),
        );
        for _ in 0..20_000 {
            // Few enough that many come again, and scattered enough to collide.
            let id = SessionId(rng.random_range(0..10_000_u64).pow(4));
            assert_eq!(sessions.get(id), expected.get(&id));
            sessions.prefetch(id);
            *sessions.get_or_add(id) += 1;
            *expected.entry(id).or_default() += 1;
            assert_eq!(sessions.len(), expected.len());
        }
        expected
            .iter()
            .for_each(|(id, count)| assert_eq!(sessions.get(*id), Some(count)));
    }
}
