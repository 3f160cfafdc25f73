//! How a workload numbers its sites and vehicles.

/// A site's number, from 1.
pub type Site = u16;

/// A vehicle's number, from 0 through the groups in file order.
pub type Vehicle = u32;
