//! The planning of a large group, which the control group's leader has done away from its loop.

use std::time::Duration;

use directory::{Layout, Observed, Plan};

pub struct Planning {
    /// The leader's term, and when it asked.
    pub(crate) id: (u64, Duration),
    pub(crate) layout: Layout,
    pub(crate) observed: Observed,
}

pub struct Planned {
    pub(crate) id: (u64, Duration),
    pub(crate) layout: Layout,
    pub(crate) plan: Plan,
}

impl Planning {
    pub fn carry_out(self) -> Planned {
        Planned {
            id: self.id,
            plan: self.layout.make_plan(&self.observed),
            layout: self.layout,
        }
    }
}
