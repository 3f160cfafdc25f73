//! Looks for a server that is fitter than this machine's, on a thread of its own, since peers may be slow to answer.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use api::Client;
use directory::{Layout, ServerId};
use rand::seq::SliceRandom;

use super::{Fitness, own_server::OwnServer};

/// The peer that was found is asked this often. Each unfit server chooses its own at random.
const ASK_EVERY: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(1);
/// Time enough to find another peer if that one dies, so that the route does not flap.
const SIGHTING_LASTS: Duration = Duration::from_secs(4);
/// A status asks every log, and a stale list of members costs only some calls in vain.
const LIST_MEMBERS_EVERY: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Peers(Arc<Mutex<Shared>>);

struct Shared {
    own_api: Client,
    own: Fitness,
    healthy_at: Instant,
    /// As our server last said. No peer answers it then, but any is fitter.
    is_removed: bool,
    /// When the last question was asked that found a fitter peer, and its answer.
    sighting: Option<(Instant, Fitness)>,
}

impl Peers {
    pub fn watch(server: &OwnServer) -> Self {
        let peers = Self(Arc::new(Mutex::new(Shared {
            own_api: server.api.clone(),
            own: server.fitness(),
            healthy_at: Instant::now(),
            is_removed: false,
            sighting: None,
        })));
        let (searcher, me) = (peers.clone(), server.config.id);
        let addresses = others_in(&server.founding_layout, me);
        thread::spawn(move || searcher.search(me, addresses));
        peers
    }

    /// Only a peer that was asked since our server was last healthy counts. So when all fail, the last to do so sees none.
    pub fn is_any_fitter(&self, server: &OwnServer, own: Fitness) -> bool {
        let mut shared = self.lock();
        shared.own_api = server.api.clone();
        shared.own = own;
        if own == Fitness::Healthy {
            (shared.healthy_at, shared.is_removed) = (Instant::now(), false);
        }
        shared.is_removed
            || shared.sighting.is_some_and(|(at, theirs)| {
                theirs > own && at >= shared.healthy_at && at.elapsed() < SIGHTING_LASTS
            })
    }

    fn search(&self, me: ServerId, mut addresses: VecDeque<(ServerId, String)>) {
        let mut list_at = Instant::now();
        loop {
            let (api, own) = {
                let shared = self.lock();
                (shared.own_api.with_timeout(TIMEOUT), shared.own)
            };
            if own == Fitness::Healthy && Instant::now() >= list_at {
                list_at = Instant::now() + LIST_MEMBERS_EVERY;
                if let Ok(status) = api.status() {
                    addresses = others_in(&status.layout, me);
                }
            } else if own < Fitness::Healthy
                && let Some((id, address)) = addresses.front()
            {
                let health = api.health();
                if let Ok(health) = health {
                    self.lock().is_removed = health == api::Health::Removed;
                }
                // Ours is held to the same test as the peer, or a group that is slow all over would withdraw everywhere.
                let own = own.max(Fitness::by(&health));
                let asked_at = Instant::now();
                let theirs =
                    Fitness::of_a_peer(&api.at_server(*id, address).health_if_routed(), &health);
                match theirs > own {
                    true => self.lock().sighting = Some((asked_at, theirs)),
                    false => addresses.rotate_left(1),
                }
            }
            thread::sleep(ASK_EVERY);
        }
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("a panic ends the process")
    }
}

fn others_in(layout: &Layout, me: ServerId) -> VecDeque<(ServerId, String)> {
    let others = layout.servers().filter(|(id, _)| *id != me);
    let mut addresses = Vec::from_iter(others.map(|(id, it)| (id, it.addresses.api.clone())));
    addresses.shuffle(&mut rand::rng());
    addresses.into()
}
