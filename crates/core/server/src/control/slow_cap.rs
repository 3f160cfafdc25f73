//! The control leader's limit on how many servers may be out of the routes for slowness.
//!
//! Health steers anycast, and whoever stays must carry the load of those that leave. Permission is
//! given ahead of need, in every answer to a check-in, since a slow server could not ask in time. So
//! servers that fall slow within the same second can pass the cap, until their check-ins are answered.

use std::{collections::BTreeMap, time::Duration};

use directory::{Layout, ServerId};

use super::relief::Relief;
use crate::{Health, ServerStatus};

#[derive(Default)]
pub(crate) struct Cap {
    /// In the order in which they became slow, so that a newcomer never puts another back in the routes.
    slow: Vec<ServerId>,
    /// `None` until it is known who is present.
    room: Option<usize>,
    relief: Relief,
}

impl Cap {
    /// Takes a check-in, and says whether that server may be out.
    pub fn admits(&mut self, server: ServerId, status: &ServerStatus, layout: &Layout) -> bool {
        if self.relief.keeps_in(server, status) {
            self.slow.retain(|&it| it != server);
            return false;
        }
        self.slow
            .retain(|&it| it != server || status.slow.is_some());
        let place = self
            .slow
            .iter()
            .position(|&it| it == server)
            .unwrap_or(self.slow.len());
        if status.slow.is_some() && place == self.slow.len() {
            self.slow.push(server);
        }
        place < *self.room.get_or_insert_with(|| limit(layout))
    }

    /// Allows for the servers that are out for other reasons: most must stay in the routes.
    pub fn review<'a>(
        &mut self,
        present: impl Iterator<Item = (ServerId, &'a ServerStatus)>,
        layout: &Layout,
        now: Duration,
    ) {
        let present = BTreeMap::from_iter(present);
        self.relief.review(&present, layout, now);
        self.slow.retain(|server| present.contains_key(server));
        let able = present
            .values()
            .filter(|it| it.health == Health::Healthy || it.slow.is_some())
            .count();
        self.room = Some(limit(layout).min(able.saturating_sub(layout.servers().count() / 2 + 1)));
    }
}

/// A fifth of the servers or a whole site, whichever is more, but never over a third.
fn limit(layout: &Layout) -> usize {
    let mut in_site = BTreeMap::<_, usize>::new();
    layout
        .servers()
        .for_each(|(_, member)| *in_site.entry(member.site).or_default() += 1);
    let servers: usize = in_site.values().sum();
    in_site
        .into_values()
        .fold(servers / 5, usize::max)
        .min(servers / 3)
}
