//! `bootstrap`: the one act by which a group's logs begin. No server does it by itself, since it cannot
//! tell a new disk from one that has been wiped.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use api::{Client, InitialVoters, Refusal};
use authority::{Authority, Bootstrap as Record, Paths};
use directory::{SPARE_REPLICAS, ServerId};

use crate::{
    group::{Group, PROBE_TIMEOUT, Target},
    text,
};

const RETRY_AFTER: Duration = Duration::from_millis(50);
const CALLS_AT_ONCE: usize = 64;

/// Start a new group's logs, once all its servers are running. It is done once, and `up` does it for you
///
/// It needs the authority's folder, where it keeps a record. If it is interrupted, run it again. It refuses
/// a group that has run before, even if every disk has been wiped since.
#[derive(clap::Args)]
pub struct Bootstrap {
    /// How long to wait for servers that do not answer
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = super::seconds)]
    timeout: Duration,
    #[command(flatten)]
    target: Target,
}

impl Bootstrap {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (authority, group) = (Authority::open(paths.dir())?, self.target.connect(paths)?);
        let (began, mut said_at) = (Instant::now(), Instant::now());
        while let Some(awaited) = advance(&authority, &group)? {
            ensure!(
                began.elapsed() < self.timeout,
                "gave up {awaited}; start them, or `wrenfield remove` any that will never run, and try again"
            );
            if said_at.elapsed() > Duration::from_secs(5) {
                eprintln!("{awaited}");
                said_at = Instant::now();
            }
            thread::sleep(RETRY_AFTER);
        }
        println!("bootstrapped the group; `wrenfield status` shows it electing its leaders");
        Ok(())
    }
}

/// Takes the bootstrap as far as it can go now, and says what it is waiting for if it has not finished.
pub(super) fn advance(authority: &Authority, group: &Group) -> anyhow::Result<Option<String>> {
    let layout = &authority.directory().layout;
    let mut servers = authority.plan().members_in_service()?;
    servers.retain(|id, _| layout.members.contains_key(id));
    let servers = Vec::from_iter(
        servers
            .iter()
            .map(|(&id, it)| (id, group.at(it).with_timeout(PROBE_TIMEOUT))),
    );
    let waiting_for =
        |ids: Vec<ServerId>| Ok(Some(format!("waiting for servers {}", text::list(ids))));

    let mut record = authority.bootstrap()?;
    if record == Record::NotBegun {
        let (mut initial_voters, mut silent) = (BTreeMap::new(), Vec::new());
        for (id, answer) in ask_each(&servers, |_, server| server.initial_voters()) {
            match answer {
                Ok(replicas) => drop(initial_voters.insert(id, replicas)),
                Err(error) if error.is_transient() => silent.push(id),
                Err(error) => bail!("server {id} refuses: {error}"),
            }
        }
        if !silent.is_empty() {
            return waiting_for(silent);
        }
        record = authority.begin_bootstrap(initial_voters)?;
    }
    let Record::Begun(initial_voters) = record else {
        return Err(Refusal::HasRun.into());
    };

    let nobody = InitialVoters {
        incarnations: Vec::new(),
    };
    let (mut unfinished, mut taking_part) = (Vec::new(), BTreeSet::new());
    for (id, answer) in ask_each(&servers, |id, server| {
        server.bootstrap(initial_voters.get(&id).unwrap_or(&nobody))
    }) {
        match answer {
            Ok(progress) if progress.is_done() => drop(taking_part.insert(id)),
            Ok(_) => unfinished.push(id),
            Err(api::Error::Refused(Refusal::NotAnInitialVoter)) => {}
            Err(error) if error.is_transient() => unfinished.push(id),
            Err(error) => bail!("server {id} refuses: {error}"),
        }
    }
    if !unfinished.is_empty() {
        return waiting_for(unfinished);
    }
    for (log, placement) in layout.placements() {
        let missing = Vec::from_iter(placement.holders.difference(&taking_part));
        ensure!(
            missing.len() <= SPARE_REPLICAS,
            "servers {} have no trace of the bootstrap that was begun here, so {log} cannot be founded on them; \
             the group may have run before, and if you know that it has not, `wrenfield init` another",
            text::list(missing)
        );
    }
    authority.finish_bootstrap()?;
    Ok(None)
}

fn ask_each<T: Send>(
    servers: &[(ServerId, Client)],
    call: impl Fn(ServerId, &Client) -> T + Sync,
) -> Vec<(ServerId, T)> {
    let ask_at_once = |servers: &[(ServerId, Client)]| {
        thread::scope(|scope| {
            let calls = Vec::from_iter(
                servers
                    .iter()
                    .map(|(id, server)| scope.spawn(|| (*id, call(*id, server)))),
            );
            Vec::from_iter(
                calls
                    .into_iter()
                    .map(|call| call.join().expect("a call does not panic")),
            )
        })
    };
    servers
        .chunks(CALLS_AT_ONCE)
        .flat_map(ask_at_once)
        .collect()
}
