//! What ties a server's health to the routes that its machine announces.

pub mod bird;
pub mod own_server;
pub mod peers;
pub mod pulse;

type Answer = Result<api::Health, api::Error>;

/// How much use a server is to vehicles, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    /// It is dead, paused or out of reach.
    Silent,
    /// It may still get some shards' reports saved.
    Unhealthy,
    Healthy,
}

impl Fitness {
    pub fn of(server: &api::Client) -> Self {
        Self::by(&server.health())
    }

    /// A peer that refuses our credentials, where our own server does not, knows that we have been removed. Ours may
    /// never hear of that, and any peer is fitter.
    fn of_a_peer(theirs: &Answer, ours: &Answer) -> Self {
        let refuses = |it: &Answer| matches!(it, Err(api::Error::Rejected { status: 403, .. }));
        match refuses(theirs) && !refuses(ours) {
            true => Self::Healthy,
            false => Self::by(theirs),
        }
    }

    fn by(health: &Answer) -> Self {
        match health {
            Ok(api::Health::Healthy) => Self::Healthy,
            // Its peers no longer speak to it.
            Ok(api::Health::Removed) | Err(_) => Self::Silent,
            Ok(_) => Self::Unhealthy,
        }
    }
}

/// What a machine announces for one address family.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Healthy,
    /// It loses to any healthy server's route.
    LastResort,
    Withdrawn,
}

impl Route {
    /// A route is withdrawn only in favour of a server that is seen to be fitter. So the fittest always keep theirs,
    /// whatever has gone wrong with the whole group.
    pub fn choose(own: Fitness, is_heard: bool, sees_a_fitter_peer: bool) -> Self {
        match own {
            Fitness::Healthy if is_heard => Self::Healthy,
            _ if sees_a_fitter_peer => Self::Withdrawn,
            _ => Self::LastResort,
        }
    }
}
