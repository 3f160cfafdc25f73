//! Vehicles' names, and the credentials that follow from them.

use std::collections::HashMap;

use authority::Authority;
use directory::SiteId;
use rayon::prelude::*;
use wire::SessionId;
use workload::{Site, Vehicle, Workload};

/// Vehicle 7 is enrolled as `PREFIX-7`, or `PREFIX-7-1` if an earlier one has that name's session.
pub fn enroller(
    authority: &Authority,
    workload: &Workload,
    prefix: String,
) -> impl Fn(Vehicle, Site) -> wire::Credentials + Sync + use<> {
    let enroller = authority.enroller();
    let name = move |vehicle, attempt| match attempt {
        0 => format!("{prefix}-{vehicle}"),
        _ => format!("{prefix}-{vehicle}-{attempt}"),
    };
    let attempts = keep_apart(workload.vehicle_count(), |vehicle, attempt| {
        enroller.session(&name(vehicle, attempt), SiteId(workload.home(vehicle)))
    });
    move |vehicle, home| {
        let attempt = attempts.get(&vehicle).copied().unwrap_or(0);
        enroller.derive(&name(vehicle, attempt), SiteId(home))
    }
}

/// Which attempt at a name gives each vehicle a session of its own, for those whose first does not. Sessions are
/// hashes, and no ledger is asked. Every driver of a run comes to the same answer.
fn keep_apart(
    count: Vehicle,
    session: impl Fn(Vehicle, u32) -> SessionId + Sync,
) -> HashMap<Vehicle, u32> {
    let mut attempts = HashMap::new();
    loop {
        let of = |vehicle| {
            (
                session(vehicle, attempts.get(&vehicle).copied().unwrap_or(0)),
                vehicle,
            )
        };
        let mut sessions: Vec<_> = (0..count).into_par_iter().map(of).collect();
        sessions.par_sort_unstable();
        let mut clashes = sessions
            .array_windows()
            .filter(|[a, b]| a.0 == b.0)
            .peekable();
        if clashes.peek().is_none() {
            return attempts;
        }
        clashes.for_each(|[_, (_, later)]| *attempts.entry(*later).or_default() += 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vehicle_whose_session_is_taken_tries_names_until_one_is_free() {
        let sessions = [[10, 0, 0], [20, 0, 0], [10, 20, 30], [40, 0, 0]];
        let attempts = keep_apart(4, |vehicle, attempt| {
            SessionId(sessions[vehicle as usize][attempt as usize])
        });
        assert_eq!(attempts, HashMap::from([(2, 2)]));
    }
}
