//! `announce`: keeps BIRD's routes to the anycast addresses in step with this machine's server.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::ensure;
use config::anycast::{ANYCAST_FILE, Family};
use sd_notify::NotifyState;
use tracing::{info, warn};

use crate::{
    anycast::{
        Fitness, Route,
        bird::Bird,
        own_server::{OwnServer, PROBE_EVERY},
        peers::Peers,
        pulse::Pulse,
    },
    logging::Logging,
};

/// An overloaded server drops probes, and moving its routes would only overload the next. So one that says that it
/// is healthy keeps them until it has missed fifty in a row.
const DEAF_AFTER: Duration = Duration::from_secs(5);
/// While anything is wrong, since the server may have been started with other addresses or credentials.
const RELOAD_EVERY: Duration = Duration::from_secs(2);

/// Have BIRD announce the anycast addresses while this machine's server is healthy. It runs until it is stopped
///
/// The routes of a server that is unhealthy, paused or dead are withdrawn if another server is seen to be in a better
/// state. Otherwise they stay, as a last resort that loses to any healthy server's.
#[derive(clap::Args)]
pub struct Announce {
    /// The server's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// BIRD's control socket
    #[arg(long, value_name = "FILE", default_value = "/run/bird/bird.ctl")]
    bird_socket: PathBuf,
    #[command(flatten)]
    logging: Logging,
}

impl Announce {
    pub fn run(self) -> anyhow::Result<()> {
        let mut server = OwnServer::load(&self.config)?;
        ensure!(
            !server.config.anycast.is_empty(),
            "there is no {ANYCAST_FILE} beside {}, so nothing says what to announce; `wrenfield init --update` writes it",
            self.config.display()
        );
        self.logging.start()?;
        let (peers, mut pulse) = (Peers::watch(&server), Pulse::new()?);
        let (mut bird, mut last_logged, mut loaded_at) = (None, None, Instant::now());

        // BIRD keeps its routes until there is evidence, so that restarting this program moves no vehicle.
        for _ in 0..5 {
            if decide(&mut server, &pulse, &peers)
                .1
                .values()
                .all(|it| *it != Route::LastResort)
            {
                break;
            }
            pause(&mut pulse, &server)?;
        }
        loop {
            let (fitness, routes) = decide(&mut server, &pulse, &peers);
            let is_well = routes.values().all(|it| *it == Route::Healthy);
            let told = self.tell(&mut bird, &routes);
            if fitness > Fitness::Silent && !told.as_ref().is_ok_and(BTreeSet::is_empty) {
                server.tell_of_no_route();
            }
            let told = told.map_err(|it| format!("{it:#}"));
            let unanswered = Vec::from_iter(server.unanswered(DEAF_AFTER));
            let state = (fitness, pulse.sign(), routes, unanswered, told);
            if last_logged.as_ref() != Some(&state) {
                match last_logged.insert(state) {
                    (.., Err(trouble)) => warn!("{trouble}"),
                    (server, pulse, routes, unanswered, Ok(no_session)) => {
                        info!(
                            ?routes,
                            ?server,
                            ?pulse,
                            ?unanswered,
                            ?no_session,
                            "announcing"
                        )
                    }
                }
            }
            if !is_well && loaded_at.elapsed() >= RELOAD_EVERY {
                loaded_at = Instant::now();
                // The server reports a bad file itself, and its routes must go on being watched.
                server.reload(&self.config).ok();
            }
            pause(&mut pulse, &server)?;
        }
    }

    /// Every time, since BIRD forgets what it was told when it restarts or reloads its configuration. Returns the
    /// families whose routes reach no router.
    fn tell(
        &self,
        connection: &mut Option<Bird>,
        routes: &BTreeMap<Family, Route>,
    ) -> anyhow::Result<BTreeSet<Family>> {
        let mut bird = match connection.take() {
            Some(bird) => bird,
            None => Bird::connect(&self.bird_socket)?,
        };
        for (&family, &route) in routes {
            bird.announce(family, route)?;
        }
        let mut unrouted = bird.families_without_a_session()?;
        unrouted.retain(|it| routes.contains_key(it));
        *connection = Some(bird);
        Ok(unrouted)
    }
}

fn decide(
    server: &mut OwnServer,
    pulse: &Pulse,
    peers: &Peers,
) -> (Fitness, BTreeMap<Family, Route>) {
    server.probe();
    let fitness = pulse.sign().fitness().unwrap_or_else(|| server.fitness());
    let sees_a_fitter_peer = peers.is_any_fitter(server, fitness);
    let routes = server.config.anycast.families().map(|family| {
        let is_heard = server
            .unanswered(DEAF_AFTER)
            .all(|it| Family::of(it.ip()) != family);
        (family, Route::choose(fitness, is_heard, sees_a_fitter_peer))
    });
    (fitness, routes.collect())
}

/// Waits for the next round or for news, having told systemd's watchdog, if there is one, that this one ended.
fn pause(pulse: &mut Pulse, server: &OwnServer) -> std::io::Result<()> {
    sd_notify::notify(&[NotifyState::Watchdog]).ok();
    pulse.watch_for(PROBE_EVERY, server)
}
