//! `[commands]`: vehicles that take commands, and the sender that makes them.

use std::time::Duration;

use crate::{
    Error, Workload,
    keys::{Amount, Keys},
};

/// A mailbox remembers so many that have ended. With no more, whatever it lacks is lost.
const MAX_A_VEHICLE: u32 = 32;
/// One thread plays them all.
const MAX_VEHICLES: u32 = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mail {
    /// They are numbered from 0, apart from the fleet's.
    pub vehicles: u32,
    /// Each goes to the next vehicle in turn.
    pub commands: u32,
    /// From one command to the next.
    pub gap: Duration,
}

impl Mail {
    pub(crate) fn parse(keys: &mut Keys, workload: &Workload) -> Result<Self, Error> {
        let duration = workload.duration;
        let (vehicles, Amount(per_s)) = (keys.required("vehicles")?, keys.required("per_s")?);
        let commands = (per_s * duration.as_secs_f64()) as u32;
        keys.ensure(
            (1..=MAX_VEHICLES).contains(&vehicles),
            format!("`vehicles` must be from 1 to {MAX_VEHICLES}"),
        )?;
        keys.ensure(
            (1..=vehicles * MAX_A_VEHICLE).contains(&commands),
            format!("`per_s` must come to at least one command, and at most {MAX_A_VEHICLE} for each vehicle"),
        )?;
        Ok(Self {
            vehicles,
            commands,
            gap: duration / commands,
        })
    }
}
