//! Records what vehicles, attackers and operators saw of a group, and judges it against the promises.

pub mod record;
