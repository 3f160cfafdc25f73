//! `bootstrap`: the one act by which a group's logs begin. No server does it by itself, since it cannot
//! tell a new disk from one that has been wiped.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use api::{Client, InitialVoters, Refusal};
use authority::{Authority, Bootstrap as Record, Paths};
use directory::{Layout, SPARE_REPLICAS, ServerId};

use crate::{
    consent::Consent,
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
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Bootstrap {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (authority, group) = (Authority::open(paths.dir())?, self.target.connect(paths)?);
        super::restore::claim_the_stores(&authority, paths, &self.consent)?;
        let (began, mut said_at) = (Instant::now(), Instant::now());
        let mut progress = Progress::default();
        while let Some(awaited) = advance(&authority, &group, &mut progress)? {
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
        // On new machines, a copy of the folder from before an earlier bootstrap looks just like a new group's.
        if !was_restored(&authority.directory().layout) {
            eprintln!(
                "note: it begins EMPTY. If it has run before, on machines that are gone, it now lacks their reports and \
                 revocations: stop its servers, and run `wrenfield restore`"
            );
        }
        Ok(())
    }
}

fn was_restored(layout: &Layout) -> bool {
    layout.placements().any(|(_, it)| it.settled_at.index > 0)
}

/// What servers have said in earlier rounds. Among hundreds, some are slow in every one.
#[derive(Default)]
pub(super) struct Progress {
    offers: Answers<InitialVoters>,
    /// Whether it has saved its part.
    is_done: Answers<bool>,
}

type Answers<T> = BTreeMap<ServerId, Result<T, api::Error>>;

/// Takes the bootstrap as far as it can go now, and says what it is waiting for if it has not finished.
pub(super) fn advance(
    authority: &Authority,
    group: &Group,
    Progress { offers, is_done }: &mut Progress,
) -> anyhow::Result<Option<String>> {
    let layout = &authority.directory().layout;
    let mut servers = authority.plan().members_in_service()?;
    servers.retain(|id, _| layout.members.contains_key(id));
    let servers = Vec::from_iter(
        servers
            .iter()
            .map(|(&id, it)| (id, group.at(id, it).with_timeout(PROBE_TIMEOUT))),
    );
    let waiting_for =
        |ids: Vec<ServerId>| Ok(Some(format!("waiting for servers {}", text::list(ids))));

    let mut record = authority.bootstrap()?;
    if record == Record::NotBegun {
        let (mut initial_voters, mut silent) = (BTreeMap::new(), Vec::new());
        ask_each(&servers, offers, |_, server| server.initial_voters());
        for (&id, answer) in &*offers {
            match answer {
                Ok(replicas) => drop(initial_voters.insert(id, replicas.clone())),
                Err(error) if error.is_transient() => silent.push(id),
                Err(error @ api::Error::Refused(Refusal::HasRun)) if was_restored(layout) => {
                    bail!(
                        "server {id} refuses: {error}. If its folder lacks restored/, copy that in, and restart it"
                    )
                }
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
    let signed = BTreeMap::from_iter(servers.iter().map(|(id, _)| {
        let named = initial_voters.get(id).unwrap_or(&nobody);
        (*id, authority.sign(named.clone()))
    }));
    let (mut unfinished, mut taking_part) = (Vec::new(), BTreeSet::new());
    ask_each(&servers, is_done, |id, server| {
        Ok(server.bootstrap(&signed[&id])?.is_done())
    });
    for (&id, answer) in &*is_done {
        match answer {
            Ok(true) => drop(taking_part.insert(id)),
            Ok(false) => unfinished.push(id),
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
    delete_first_checkpoints(authority.paths(), authority.directory().group)?;
    Ok(None)
}

/// Those that a restore left in the group's folder, if that is the folder of `group`, which has begun.
pub(super) fn delete_first_checkpoints(paths: &Paths, group: u64) -> anyhow::Result<()> {
    let founding = paths.read_founding_file().ok();
    for founding in founding.iter().filter(|it| it.group == group) {
        for &id in founding.layout.members.keys() {
            let folder = paths
                .server_folder(id)
                .join(daemon::FIRST_CHECKPOINTS_FOLDER);
            storage::restore::delete_first_checkpoints(&folder).context(
                "the group has begun, but no erasure reaches servers/*/restored, so delete those",
            )?;
        }
    }
    Ok(())
}

/// A server that is too slow this time keeps its last answer. One that refuses the connection does not, and nobody
/// is left unasked, because a restart voids a server's offer.
fn ask_each<T: Send>(
    servers: &[(ServerId, Client)],
    answers: &mut Answers<T>,
    call: impl Fn(ServerId, &Client) -> Result<T, api::Error> + Sync,
) {
    let mut earlier = mem::take(answers);
    for servers in servers.chunks(CALLS_AT_ONCE) {
        thread::scope(|scope| {
            let calls = Vec::from_iter(servers.iter().map(|(id, server)| {
                scope.spawn(|| {
                    let began = Instant::now();
                    (*id, call(*id, server), began.elapsed())
                })
            }));
            for call in calls {
                let (id, answer, took) = call.join().expect("a call does not panic");
                let is_slow = answer.is_err() && took >= PROBE_TIMEOUT;
                answers.insert(
                    id,
                    earlier.remove(&id).filter(|_| is_slow).unwrap_or(answer),
                );
            }
        });
    }
}
