//! The time and the date, on which servers agree although any wall clock may be wrong. Begin with `clock`.

mod clock;
pub mod cold_start;
pub mod wall_clocks;

pub(crate) use clock::{Clock, Era, Stamp, TimeAnswer};
pub(crate) use wall_clocks::Reading;
