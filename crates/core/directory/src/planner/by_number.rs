//! A table of servers or of sites. A large plan looks them up a hundred thousand times, which is slow in a tree.

use std::{
    marker::PhantomData,
    ops::{Index, IndexMut},
};

use crate::{ServerId, SiteId};

pub(super) trait Numbered {
    fn number(&self) -> usize;
}

impl Numbered for ServerId {
    fn number(&self) -> usize {
        self.0.into()
    }
}

impl Numbered for SiteId {
    fn number(&self) -> usize {
        self.0.into()
    }
}

pub(super) struct ByNumber<Id, T>(Vec<T>, PhantomData<Id>);

impl<Id: Numbered, T: Clone> ByNumber<Id, T> {
    /// With `value` for each id up to the `last`.
    pub fn new(last: Option<&Id>, value: T) -> Self {
        Self(
            vec![value; last.map_or(0, |it| it.number() + 1)],
            PhantomData,
        )
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }
}

impl<Id: Numbered, T> Index<&Id> for ByNumber<Id, T> {
    type Output = T;

    fn index(&self, id: &Id) -> &T {
        &self.0[id.number()]
    }
}

impl<Id: Numbered, T> IndexMut<&Id> for ByNumber<Id, T> {
    fn index_mut(&mut self, id: &Id) -> &mut T {
        &mut self.0[id.number()]
    }
}
