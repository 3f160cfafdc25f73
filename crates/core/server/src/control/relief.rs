//! Whether it would help for a server that is short of a core to leave the routes.
//!
//! Its vehicles would go to the rest of its site, which may be one server. If that has no room for them, all the site's
//! vehicles then wait, and one machine stands idle. Only the control leader hears from both, since they share no log.

use std::{collections::BTreeMap, time::Duration};

use directory::{Layout, ServerId};
use types::Pressure;

use crate::{Health, ServerStatus, Slowness};

/// One that is out is called back once its heirs have been full at so many reviews in a row, which are a second apart.
/// The move itself may fill them for a moment.
const FULL_REVIEWS: u8 = 3;
/// Only another trial could show that they have room by now, and it would overload them if not.
const NEEDED_FOR: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Relief(BTreeMap<ServerId, Case>);

#[derive(Clone, Copy, Default)]
struct Case {
    full_reviews: u8,
    needed_until: Duration,
    must_stay: bool,
}

impl Relief {
    /// It is told only once it has left, and so is out for a moment. If it were told ahead of need, it could not leave
    /// for a link that has choked either.
    pub fn keeps_in(&self, server: ServerId, status: &ServerStatus) -> bool {
        status.slow == Some(Slowness::Cpu) && self.0.get(&server).is_some_and(|it| it.must_stay)
    }

    pub fn review(
        &mut self,
        present: &BTreeMap<ServerId, &ServerStatus>,
        layout: &Layout,
        now: Duration,
    ) {
        let site_of = |id| layout.members.get(&id).map(|it| it.site);
        let mut serving = BTreeMap::<_, Heirs>::new();
        let mut everywhere = Heirs::default();
        for (&id, status) in present.iter().filter(|it| it.1.health == Health::Healthy) {
            serving.entry(site_of(id)).or_default().count(status, 1);
            everywhere.count(status, 1);
        }
        self.0.retain(|id, _| layout.members.contains_key(id));
        for (&id, status) in present {
            let is_in = status.health == Health::Healthy;
            let at_home = serving.get(&site_of(id)).copied();
            let mut heirs = (at_home.filter(|it| it.servers > is_in.into())).unwrap_or(everywhere);
            heirs.count(status, -i32::from(is_in));

            let case = self.0.entry(id).or_default();
            let has_filled_them = status.health == Health::SlowCpu && heirs.are_half(heirs.full);
            case.full_reviews = FULL_REVIEWS.min(case.full_reviews + 1) * u8::from(has_filled_them);
            if case.full_reviews == FULL_REVIEWS {
                case.needed_until = now + NEEDED_FOR;
            }
            let have_no_room =
                now < case.needed_until || (is_in || case.must_stay) && heirs.are_half(heirs.short);
            case.must_stay = have_no_room && !heirs.would_be_quicker_than(status);
        }
    }
}

/// The servers that would get its vehicles.
#[derive(Clone, Copy, Default)]
struct Heirs {
    servers: i32,
    short: i32,
    full: i32,
    /// The sum of their [`speed`]s.
    speed: i32,
}

impl Heirs {
    fn count(&mut self, status: &ServerStatus, times: i32) {
        self.servers += times;
        self.short += times * i32::from(status.cpu.pressure >= Pressure::Short);
        self.full += times * i32::from(status.cpu.pressure == Pressure::Full);
        self.speed += times * speed(status);
    }

    fn are_half(self, some: i32) -> bool {
        some > 0 && 2 * some >= self.servers
    }

    /// Even with its load as well as their own. So beside one sound sibling, a server leaves if it gets under half a core.
    fn would_be_quicker_than(self, status: &ServerStatus) -> bool {
        self.speed > speed(status) * (self.servers + 1)
    }
}

fn speed(status: &ServerStatus) -> i32 {
    100 - i32::from(status.cpu.withheld_percent)
}
