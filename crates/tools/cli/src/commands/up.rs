//! `up`: a whole group on this machine, with vehicles driving through it.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    net::SocketAddr,
    path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::Receiver,
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use authority::{Authority, Bootstrap, Paths};
use directory::ServerId;
use health::Condition;
use rustix::process::Signal;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use vehicle::Credentials;

use super::bootstrap;
use crate::{
    group::Target,
    local::{
        Processes, Role, addresses, demo, last_error,
        ticker::{Ticker, say},
    },
    overview::Overview,
    page::{self, Controls, Kill, Page},
    text::count,
};

const DEFAULT_SITES: u16 = 3;
const DEFAULT_SERVERS_PER_SITE: u16 = 2;
const DEFAULT_REKEY_PERIOD_S: f64 = 3600.0;
/// How long to hold out for a group with nothing at all amiss, when it can already acknowledge.
const SETTLE: Duration = Duration::from_secs(10);
const DEMO_ARCHIVE_AFTER: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);

/// Run a group on this machine: a router, every server, and some moving vehicles
///
/// It creates the group, or resumes the one in the directory. Each server is a process of its own, which
/// you may kill to see what happens. Ctrl-C stops them all, and keeps the data.
#[derive(clap::Args)]
pub struct Up {
    /// How many sites a new group has [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=60))]
    sites: Option<u16>,
    /// How many servers it has in each [default: 2]
    #[arg(long, value_name = "M", value_parser = clap::value_parser!(u16).range(1..=16))]
    servers_per_site: Option<u16>,
    /// How often it moves to a new key [default: 3600]
    #[arg(long, value_name = "SECONDS")]
    rekey_period: Option<f64>,
    /// Demo vehicles, named demo-1 onwards, each making a report a second
    #[arg(long, value_name = "V", default_value_t = 100, value_parser = clap::value_parser!(u32).range(..=100_000))]
    vehicles: u32,
    /// Move old history to this folder, or to s3://BUCKET/PREFIX, as `wrenfield archive set` does
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Move it once it is this old [default: as it is, or 30s, which is soon enough to watch]
    #[arg(long, value_name = "AGE", requires = "archive", value_parser = crate::archiving::parse_age)]
    archive_after: Option<Duration>,
    /// Where to serve the status page: a loopback address
    #[arg(long, value_name = "IP:PORT", default_value = page::ANY_PORT)]
    page: SocketAddr,
}

impl Up {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let stop = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, stop.clone())?;
        }
        let authority = self.found_or_resume(paths)?;
        let mut running = Running {
            processes: Processes::claim(paths)?,
            started: BTreeSet::new(),
            restarts: BTreeMap::new(),
            paths,
            stop,
        };
        ensure!(
            authority.plan().router.is_some(),
            "`up` needs a group with a router; use `wrenfield server`"
        );
        let router = router::Config::load(&paths.router_config())?;
        let (names, fleet) = self.enroll_fleet(&authority)?;
        let (controls, kills) = Controls::new();
        let group = Target::default().connect(paths)?;
        let page = Page {
            group,
            paths: paths.clone(),
            controls: Some(controls.clone()),
        }
        .serve(self.page)?;

        running.processes.start(Role::Router)?;
        running.follow_plan()?;
        if running.wait_until_ready(&authority)? {
            self.set_archive(paths)?;
            register_fleet(paths, names, &fleet);
            say(&format!(
                "ready: {} in {}, behind {}, with {}",
                count(running.started.len(), "server"),
                count(authority.plan().sites.len(), "site"),
                router.listen,
                count(fleet.len(), "demo vehicle"),
            ));
            say(&format!("status page: {page}"));
            say(&suggestions(paths)?);
            running.watch(&router, fleet, &controls, &kills)?;
        }
        drop(running);
        say(&format!(
            "stopped; `up` resumes this group from {}",
            paths.dir().display()
        ));
        Ok(())
    }

    fn set_archive(&self, paths: &Paths) -> anyhow::Result<()> {
        let Some(url) = &self.archive else {
            return Ok(());
        };
        let mut group = Target::default().connect(paths)?;
        let is_new = group.ask(api::Client::directory)?.archive.is_none();
        let after = self.archive_after.or(is_new.then_some(DEMO_ARCHIVE_AFTER));
        super::archive::set(
            &mut group,
            paths,
            &directory::Region(None),
            url,
            after,
            (&Default::default(), Default::default()),
            &Default::default(),
        )
    }

    fn found_or_resume(&self, paths: &Paths) -> anyhow::Result<Authority> {
        let dir = paths.dir().display();
        if !paths.founding_file().exists() {
            let plan = addresses::plan(
                self.sites.unwrap_or(DEFAULT_SITES),
                self.servers_per_site.unwrap_or(DEFAULT_SERVERS_PER_SITE),
                self.rekey_period.unwrap_or(DEFAULT_REKEY_PERIOD_S),
            )?;
            let authority = Authority::found(paths.dir(), &plan)?;
            say(&format!("created a group in {dir}"));
            return Ok(authority);
        }

        let authority = Authority::open(paths.dir())?;
        let founded = &authority.directory().layout;
        let (sites, period_s) = (founded.sites.len(), authority.plan().rekey_period_s);
        let per_site = founded.members.len() / sites;
        ensure!(
            self.sites.is_none_or(|asked| usize::from(asked) == sites)
                && self
                    .servers_per_site
                    .is_none_or(|asked| usize::from(asked) == per_site)
                && self.rekey_period.is_none_or(|asked| asked == period_s),
            "{dir} holds a group founded with --sites {sites} --servers-per-site {per_site} \
             --rekey-period {period_s}; leave those flags out to resume it, or choose another --dir"
        );
        super::restore::claim_the_stores(&authority, paths, &Default::default())
            .context("`up` cannot bootstrap this group; start its servers with `wrenfield serve`, and run `wrenfield bootstrap`")?;
        Ok(authority)
    }

    fn enroll_fleet(
        &self,
        authority: &Authority,
    ) -> anyhow::Result<(Vec<String>, Vec<Credentials>)> {
        let homes: Vec<_> = authority
            .plan()
            .numbered_sites()
            .map(|(id, _)| id)
            .collect();
        let names = (1..=self.vehicles)
            .map(|number| format!("demo-{number}").parse().expect("a valid name"));
        let mut fleet: Vec<_> = names.zip(homes.into_iter().cycle()).collect();
        // The operator has given that name to a tracker of their own.
        fleet.retain(|(name, _)| !authority.paths().vehicle_folder(name).exists());
        let credentials = (authority.enroll_simulated(&fleet))
            .context("cannot enrol the demo vehicles; use fewer --vehicles")?;
        Ok((
            fleet.iter().map(|it| it.0.to_string()).collect(),
            credentials,
        ))
    }
}

/// They can report without this, but would have no names.
fn register_fleet(paths: &Paths, names: Vec<String>, fleet: &[Credentials]) {
    let describe = |(name, it): (_, &Credentials)| api::Registration {
        name,
        session: it.session(),
        public_key: it.certificate.public,
    };
    let vehicles = names.into_iter().zip(fleet).map(describe).collect();
    if let Err(error) = super::register::register_unless_offline(
        Target::default().connect(paths),
        false,
        vehicles,
        Default::default(),
    ) {
        eprintln!("warning: {error:#}");
    }
}

struct Running<'a> {
    processes: Processes,
    /// The servers in service. Each is started once, so one that is killed stays dead.
    started: BTreeSet<ServerId>,
    /// The exception: those that the page's button killed, and when each is to come back.
    restarts: BTreeMap<ServerId, Instant>,
    paths: &'a Paths,
    stop: Arc<AtomicBool>,
}

impl Running<'_> {
    /// Starts the servers that `add` has provisioned, and stops those that `remove` has retired.
    fn follow_plan(&mut self) -> anyhow::Result<()> {
        // The authority's folder may have been taken offline, as the guide advises.
        let Ok(plan) = self.paths.read_plan() else {
            return Ok(());
        };
        let in_service: BTreeSet<_> = plan.in_service().map(|(id, _)| id).collect();
        for &id in in_service.difference(&self.started) {
            self.processes.start(Role::Server(id))?;
        }
        for &id in self.started.difference(&in_service) {
            self.processes.signal(Role::Server(id), Signal::TERM);
        }
        self.started = in_service;
        Ok(())
    }

    /// False if the user would wait no longer.
    fn wait_until_ready(&mut self, authority: &Authority) -> anyhow::Result<bool> {
        let mut group = Target::default().connect(self.paths)?;
        let (began, mut said_at) = (Instant::now(), Instant::now());
        let mut progress = bootstrap::Progress::default();
        while self.rest() {
            if let Some(&(role, status)) = self.processes.reap()?.first() {
                let log = self.processes.log_file(role);
                let why =
                    last_error(&log).unwrap_or_else(|| format!("{status}; see {}", log.display()));
                bail!("{role} could not start: {why}");
            }
            let awaited = match authority.bootstrap()? {
                Bootstrap::Finished => None,
                _ => bootstrap::advance(authority, &group, &mut progress)?,
            };
            let advice = match awaited {
                Some(awaited) => awaited,
                None => match Overview::gather(&mut group, self.paths) {
                    Ok(Overview {
                        condition: Condition::Healthy,
                        ..
                    }) => return Ok(true),
                    Ok(Overview { condition, .. })
                        if condition < Condition::Stalled && began.elapsed() > SETTLE =>
                    {
                        return Ok(true);
                    }
                    Ok(overview) => overview.advice.into_iter().next().unwrap_or_default(),
                    Err(error) => error.to_string(),
                },
            };
            if said_at.elapsed() > SETTLE {
                say(&format!("still starting: {advice}"));
                said_at = Instant::now();
            }
        }
        Ok(false)
    }

    fn watch(
        &mut self,
        router: &router::Config,
        fleet: Vec<Credentials>,
        controls: &Controls,
        kills: &Receiver<Kill>,
    ) -> anyhow::Result<()> {
        let further = router.further.iter().map(|it| it.listen);
        let addresses = [router.listen].into_iter().chain(further).collect();
        let tallies = demo::start(addresses, fleet).context("cannot start the demo vehicles")?;
        let mut ticker = Ticker::new();
        while self.rest() {
            for (role, status) in self.processes.reap()? {
                let (verb, config) = self.processes.invocation(role);
                let again = format!(
                    "start it again with: wrenfield {verb} --config {}",
                    config.display()
                );
                match role {
                    Role::Server(id) if !self.started.contains(&id) => {
                        say(&format!("{role} has been retired"))
                    }
                    Role::Server(id) if self.restarts.contains_key(&id) => {
                        say(&format!("{role} was killed from the page"))
                    }
                    _ => say(&format!("{role} has ended ({status}); {again}")),
                }
            }
            self.obey(kills)?;
            if let Ok(tally) = tallies.try_recv() {
                let tally = tally.context("the demo vehicles' socket failed")?;
                controls.record(&tally);
                self.follow_plan()?;
                let routes =
                    router::Client::connect(router.control).and_then(|mut router| router.status());
                ticker.tick(&tally, routes.ok());
            }
        }
        Ok(())
    }

    fn obey(&mut self, kills: &Receiver<Kill>) -> anyhow::Result<()> {
        let now = Instant::now();
        for Kill {
            server,
            restart_after,
        } in kills.try_iter()
        {
            self.processes.signal(Role::Server(server), Signal::KILL);
            self.restarts.insert(server, now + restart_after);
        }
        for (id, _) in self.restarts.extract_if(.., |_, at| *at <= now) {
            if self.started.contains(&id) {
                self.processes.start(Role::Server(id))?;
                say(&format!("server {id} is starting again"));
            }
        }
        Ok(())
    }

    /// Sleeps a moment, and says whether to go on.
    fn rest(&self) -> bool {
        thread::sleep(POLL);
        !self.stop.load(Ordering::Relaxed)
    }
}

fn suggestions(paths: &Paths) -> anyhow::Result<String> {
    let (dir, program) = (path::absolute(paths.dir())?, env::current_exe()?);
    Ok(format!(
        "
In another terminal:
  export WRENFIELD_DIR='{}' PATH='{}':$PATH
  wrenfield query demo-1 --last 3     read a vehicle's newest reports
  wrenfield enroll van && echo hello | wrenfield send van && wrenfield query van
  wrenfield credential issue sender me && wrenfield command send demo-1 --payload honk --wait
  wrenfield flap --share 0.5 --to 3   move half the vehicles: no handshakes follow
  wrenfield rekey                     change every key: none follow this either
  wrenfield status                    servers and shards; kill -9 any two of its PIDs
",
        dir.display(),
        program.parent().unwrap_or(&program).display(),
    ))
}
