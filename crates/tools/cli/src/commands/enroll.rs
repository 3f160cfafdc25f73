//! `enroll`: gives a vehicle, or a whole fleet, its session and its credentials.

use std::{
    cell::Cell,
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use api::Registration;
use authority::{Applicant, Authority, Batch, Delegate, FleetKeys, Name, NewKey, Paths, PlanError};
use directory::{GroupVersion, Layout, LogId, PrefixClaims, SiteId};
use hex::FromHex;
use indicatif::{ProgressBar, ProgressStyle};
use wire::{PublicKey, SessionId};

use super::enrolled_before::Records;
use super::register::{
    TAKEN_MEANWHILE, check_names_are_free, ensure_none, register_all_that_may_be,
    register_unless_offline,
};
use super::workshop::Workshop;
use crate::{
    blocks,
    consent::Consent,
    group::{Target, unknown_vehicle},
    spreadsheet,
    survey::{self, Survey},
    text::{self, count},
    unfinished_replacement,
};

/// Signed side by side, and then written.
const VEHICLES_AT_A_TIME: usize = 8192;
/// What joined files and spreadsheets leave among the names.
const LABELS: [&str; 6] = ["name", "total", "totals", "subtotal", "grand total", "sum"];

/// Enrol a vehicle, or a fleet from a CSV file. This needs the root key, or an enroller's
///
/// Given an enroller's folder as --credentials, it needs the group too. With the root key it does not.
/// If the group can be reached it is told, so that any admin can look the vehicle up and revoke it before it
/// has ever connected. If no server answers, the vehicle can report only once `wrenfield register` has told it. If one
/// answers, this fails unless every vehicle is registered, and `wrenfield register` finishes the job.
#[derive(clap::Args)]
pub struct Enroll {
    /// What to call the vehicle. A name has one session for life
    #[arg(required_unless_present = "csv")]
    name: Option<Name>,
    /// The site that it usually reaches; its reports are kept near there [default, without regions: the first]
    #[arg(long, value_name = "SITE")]
    home: Option<String>,
    /// Certify this X25519 key, so that the private one never leaves the vehicle
    #[arg(long, value_name = "HEX", value_parser = public_key)]
    public_key: Option<PublicKey>,
    /// Have this gateway write for the vehicle, which then has no key of its own
    #[arg(long, value_name = "NAME", conflicts_with = "public_key")]
    gateway: Option<String>,
    /// Give an enrolled vehicle's session and history to a new device. The old key stops at once, and the
    /// group must be reachable. This needs a workshop's credentials, or the root key, which also ends any revocation
    // It keeps a vehicle's history across a change of device. The gain was not measured. Off by default, since a
    // repeated name would otherwise silence a working device. Turn it on when the device is replaced or its key is
    // lost. See journal/bug-077-replace-left-a-vehicle-revoked.md.
    #[arg(long, conflicts_with = "home")]
    replace: bool,
    /// Enrol every vehicle in this file, or none, or with --replace give each a new device. Its header is `name`, and if you like `home` and `public_key`
    #[arg(long, value_name = "FILE", requires = "out", conflicts_with_all = ["name", "public_key"])]
    csv: Option<PathBuf>,
    /// The new file for the fleet's credentials: a line of JSON for each, {name, session, credentials}
    #[arg(long, value_name = "FILE", requires = "csv")]
    out: Option<PathBuf>,
    /// Pass over the rows of --csv that are enrolled already, and enrol only the new ones
    // It lets the fleet's whole spreadsheet be given again each month. Off by default, since a new vehicle that was given
    // an old one's name would be left without credentials. Turn it on when the file is meant to repeat vehicles. See
    // journal/a-vans-life.md.
    #[arg(long, requires = "csv", conflicts_with_all = ["replace", "name"])]
    skip_existing: bool,
    /// Nothing but this folder enrols for the group, not even a copy of it. So a vehicle may report before it is registered
    // It spares a factory that is offline the trip with its ledger. Off by default, since two folders can give two vehicles
    // one session. Turn it on if there is no second folder. See journal/bug-1576-two-ledgers-give-out-one-id.md.
    #[arg(long, env = "WRENFIELD_ONLY_LEDGER", value_parser = clap::builder::BoolishValueParser::new())]
    only_ledger: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

/// The certificates must be made again, as provisional ones.
#[derive(Debug)]
struct Unchecked;

impl std::fmt::Display for Unchecked {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        to.write_str("the group did not say whether the sessions are free")
    }
}

fn public_key(hex: &str) -> anyhow::Result<PublicKey> {
    Ok(PublicKey(
        FromHex::from_hex(hex).context("a public key is 64 hex digits")?,
    ))
}

impl Enroll {
    pub fn run(mut self, paths: &Paths) -> anyhow::Result<()> {
        if let Some(name) = &self.gateway {
            self.public_key = Some(self.key_of_gateway(name, paths)?);
        }
        if self.replace {
            let replace = || self.replace_key(paths);
            return match &self.name {
                Some(name) => unfinished_replacement::guard(
                    (paths, &own_name(paths, name)?),
                    self.public_key,
                    &self.consent,
                    replace,
                ),
                None => replace(),
            };
        }
        if let Some(delegate) = Delegate::open(&self.target.credentials(paths))? {
            ensure!(
                !delegate.is_a_workshop(),
                "a workshop may only replace trackers; give --replace, or use an enroller's credentials"
            );
            let mut group = self.target.connect(paths)?;
            group.avoid_the_removed()?;
            let directory = group.ask(api::Client::directory)?;
            delegate.check(&directory)?;
            // That server may be empty. Any one may claim to be the latest, so this can only make us refuse.
            let latest = group.latest_directory()?;
            let _known_there = group.ask(|server| server.publish(delegate.record()))?;
            let batch = || delegate.begin_batch(&directory);
            let records = Records {
                ledger: delegate.ledger(),
                group: Some(group.clone()),
            };
            let mut blocked = Vec::new();
            let check = |vehicles: &[_]| {
                check_none_is_given_up(&latest.layout, vehicles)?;
                check_names_are_free(&mut group, vehicles)?;
                let at_shards = blocks::at_shards(&mut group, &latest, vehicles)?;
                blocked = blocked_among(&latest, &at_shards, vehicles);
                self.check_no_row_is_blocked(&blocked)
            };
            let enrolled = self.enroll((paths, &records), batch, &directory.layout, check)?;
            let blocked = check_none_is_blocked(&blocked);
            let refused = register_all_that_may_be(&mut group, enrolled, Default::default())
                .context(
                    "they cannot report until they are registered; run `wrenfield register`",
                )?;
            return ensure_none(&refused).context(TAKEN_MEANWHILE).and(blocked);
        }
        let mut authority = Authority::open(paths.dir())?;
        let mut group = self.target.connect(paths);
        let (mut theirs, mut latest, mut blocked) = (authority.layout(), None, Vec::new());
        // It may be open only to a visitor.
        let mut seen = survey::look(&self.target, paths, &paths.root_key())?;
        let mut never_lost = PrefixClaims::default();
        if let Some(seen) = &mut seen
            && let Ok(survey) = Survey::take(&authority, seen)
        {
            survey::agree_to_enroll(&survey, &mut authority, group.as_mut().unwrap_or(seen))?;
            never_lost = claims_never_lost(&authority, &survey)?;
            theirs = Layout {
                unsafe_recoveries: survey.signed(&authority).unsafe_recoveries(),
                ..survey.latest().layout.clone()
            };
            latest = Some(survey.latest().clone());
        } else {
            ensure!(
                !authority.handshake_key().is_for_servers_only(),
                "this folder was last used for a rehearsal, or for a restore that did not end, so it lacks the group's \
                 handshake key, and the group does not answer. Nobody was enrolled. Run this where the group can be \
                 reached. After a `wrenfield rekey --fresh` of the real group, the folder can do without it again"
            );
        }
        // Only the group knows which shards are given up.
        let mut layout = Layout {
            unsafe_recoveries: theirs.unsafe_recoveries.clone(),
            ..authority.layout()
        };
        layout.follow_claims(&never_lost);
        let has_answered = seen.is_some()
            && (group.as_mut()).is_ok_and(|it| it.ask(api::Client::directory).is_ok());
        let has_enrollers = authority.credentials()?.enrollers().next().is_some();
        // Servers of release 0.3.0 would take a provisional certificate for a stranger's.
        let needs_the_group =
            !self.only_ledger && authority.directory().group_version() >= GroupVersion::V4;
        let is_provisional = Cell::new(needs_the_group && !has_answered);
        let records = Records {
            ledger: paths.ledger(),
            group: (group.as_ref().ok().filter(|_| has_answered).cloned()).or(seen.clone()),
        };
        // The ledger here lacks what enrollers have done, and may be an old copy. So the group is asked if it is there.
        let check = |vehicles: &[_]| {
            check_none_is_given_up(&theirs, vehicles)?;
            let mut at_shards = BTreeSet::new();
            let mut ask = |group: &mut _| {
                check_names_are_free(group, vehicles)?;
                if let Some(latest) = &latest {
                    at_shards = blocks::at_shards(group, latest, vehicles)?;
                }
                anyhow::Ok(())
            };
            let mut ways = group.iter_mut().chain(&mut seen);
            let way = ways.find_map(|it| it.ask(api::Client::health).is_ok().then_some(it));
            match way.map(&mut ask) {
                Some(Ok(())) => {}
                Some(Err(error)) if has_enrollers || error.is::<api::Refusal>() => {
                    return Err(error);
                }
                _ if needs_the_group && !is_provisional.replace(true) => bail!(Unchecked),
                _ => {}
            }
            if let Some(latest) = &latest {
                blocked = blocked_among(latest, &at_shards, vehicles);
            }
            self.check_no_row_is_blocked(&blocked)
        };
        let batch = || {
            Ok(authority
                .begin_batch_in(&layout)?
                .provisional(is_provisional.get()))
        };
        let enrolled = self.enroll((paths, &records), batch, &layout, check)?;
        if is_provisional.get() {
            eprintln!(
                "note: the group could not say that no other vehicle has such a session, so it saves no report before the vehicle is registered"
            );
        }
        let blocked = check_none_is_blocked(&blocked);
        let query = api::RegisterQuery {
            provisional: is_provisional.get(),
            ..Default::default()
        };
        register_unless_offline(group, has_answered, enrolled, query).and(blocked)
    }

    /// A mistyped name would give the vehicles to nobody.
    fn key_of_gateway(&self, name: &str, paths: &Paths) -> anyhow::Result<PublicKey> {
        let gateway = api::Identity::Gateway(name.into());
        let ours = authority::read_credential_list(&paths.credential_list()).unwrap_or_default();
        if ours.iter().all(|it| it.value.holder != gateway) {
            let theirs = self.target.connect(paths)?.latest_directory()?.signed;
            ensure!(
                theirs.credentials.get(&gateway).is_some(),
                "there is no gateway {name}; `wrenfield credential issue gateway NAME` makes one"
            );
        }
        Ok(api::gateway::key_of(name))
    }

    /// The key in a row of the file, or else the gateway's.
    fn key_in(&self, cell: Option<&str>) -> anyhow::Result<Option<PublicKey>> {
        ensure!(
            cell.is_none() || self.gateway.is_none(),
            "it has a key, and a gateway's vehicle has none of its own"
        );
        Ok(cell.map(public_key).transpose()?.or(self.public_key))
    }

    /// A file is enrolled whole or not at all.
    fn check_no_row_is_blocked(&self, names: &[String]) -> anyhow::Result<()> {
        ensure!(
            self.csv.is_none() || names.is_empty(),
            "`revoke --unregistered` has blocked {}. Take those rows out. To end a block, run `wrenfield enroll NAME` \
             and then `wrenfield enroll NAME --replace`",
            text::list(names)
        );
        Ok(())
    }

    fn replace_key(&self, paths: &Paths) -> anyhow::Result<()> {
        if let Some(delegate) = Delegate::open(&self.target.credentials(paths))? {
            return self.replace_as_a_workshop(&delegate, paths);
        }
        let word = self.name.as_ref().context(
            "only a workshop replaces trackers from a file; `wrenfield credential issue workshop NAME` makes one",
        )?;
        let mut authority = Authority::open(paths.dir())?;
        let mut group = self.target.connect(paths)?;
        let survey = Survey::take(&authority, &mut group)?;
        survey::agree_to_enroll(&survey, &mut authority, &mut group)?;
        // A vehicle that is neither registered nor in the ledger can be given a key in no other way.
        let session = group.look_up_by_hash(paths, word, paths.look_up(word)?)?;
        let session = session.with_context(|| unknown_vehicle(word))?;
        // The word may be a session id, and the ledger goes by names.
        let registered = group.ask(|server| server.summary(session))?;
        let name = registered
            .and_then(|it| it.name)
            .or(paths.name_of(session)?);
        let name = name.or_else(|| session.is_named(word.as_str()).then(|| word.clone()));
        let name = &name.with_context(|| {
            format!("no name is on record for session {session}; give its name instead")
        })?;
        let mut changes = crate::unconfirmed::Unconfirmed::default();
        authority.begin_batch()?.replace_key(
            paths,
            (name, session),
            NewKey::given_or_random(self.public_key),
            |public| {
                let progress = group.ask(|server| {
                    changes.call(server, session, |it| it.replace_key(session, public))
                })?;
                let silent = text::logs(&progress.waiting_for);
                ensure!(
                    progress.is_done(),
                    "{silent} did not answer, so the old key may still work; run this again"
                );
                let summary = group.ask(|server| server.summary(session));
                let summary = summary.context(
                    "the old key has stopped, but the new one is not on record; run this again",
                )?;
                Ok(summary.map_or(0, |it| it.key_replacements))
            },
        )?;
        // Other commands need its lock, and the store may be slow.
        drop(authority);
        let next_step = format!(
            "Once that is mended, run `wrenfield confirm {name}`. To repeat this command would replace these credentials"
        );
        (changes.confirm(&mut group, &format!("the new key of {name}"), &next_step))
            .inspect_err(|_| self.say_where_credentials_are(paths, name))?;
        // A key that was given may be the one that it had.
        let stopped = self.public_key.map_or("the old", |_| "every other");
        println!(
            "replaced the key of {name}; session {session} and its history stay, and {stopped} key has stopped"
        );
        self.say_where_credentials_are(paths, name);
        Ok(())
    }

    fn replace_as_a_workshop(&self, delegate: &Delegate, paths: &Paths) -> anyhow::Result<()> {
        ensure!(
            delegate.is_a_workshop(),
            "an enroller cannot replace a key, or it could take over any vehicle. That needs the root key, or a \
             workshop's credentials, which `wrenfield credential issue workshop NAME` makes"
        );
        let connect = || Workshop::connect(delegate, &self.target, paths);
        if let (Some(csv), Some(out)) = (&self.csv, &self.out) {
            let rows = spreadsheet::read(csv, ["name", "public_key"], |[name, key]| {
                let name = name.context("it has no name")?.parse()?;
                Ok((name, self.key_in(key)?))
            });
            let rows = rows.context("no tracker was replaced")?;
            return connect()?.replace_all(&rows, out);
        }
        let name = self.name.as_ref().expect("it is required without --csv");
        connect()?.replace_one(paths, name, self.public_key)?;
        self.say_where_credentials_are(paths, name);
        Ok(())
    }

    fn say_where_credentials_are(&self, paths: &Paths, name: &Name) {
        if let Some(gateway) = &self.gateway {
            return println!("gateway {gateway} writes for it");
        }
        let lacking = if self.public_key.is_some() {
            ", to which the vehicle adds its `private_key`"
        } else {
            ""
        };
        println!(
            "its credentials are {}{lacking}",
            paths.vehicle_credentials(name).display()
        );
    }

    /// `check` is given the vehicles before anything is kept.
    fn enroll(
        &self,
        files: (&Paths, &Records),
        begin: impl Fn() -> Result<Batch, authority::Error>,
        layout: &Layout,
        mut check: impl FnMut(&[Registration]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<Registration>> {
        let mut taken = Vec::new();
        loop {
            let outcome =
                self.try_to_enroll(files, begin()?.passing_over(&taken), layout, &mut check);
            match outcome.as_ref().err().and_then(|it| it.downcast_ref()) {
                Some(api::Refusal::HashTaken { wanted, .. }) if !taken.contains(wanted) => {
                    taken.push(*wanted)
                }
                _ if outcome.as_ref().is_err_and(|it| it.is::<Unchecked>()) => {}
                _ => return outcome.map_err(|error| self.advise_skipping(error)),
            }
        }
    }

    fn advise_skipping(&self, error: anyhow::Error) -> anyhow::Error {
        let is_taken = matches!(error.downcast_ref(), Some(authority::Error::NameTaken(_)))
            || matches!(
                error.downcast_ref(),
                Some(api::Refusal::NameTaken { .. } | api::Refusal::SessionTaken(_))
            );
        match (is_taken && self.csv.is_some(), self.skip_existing) {
            (false, _) => error,
            (true, false) => {
                anyhow!("{error:#}. To enrol only the file's new rows, give --skip-existing")
            }
            (true, true) => anyhow!("{error:#}. The file may have that name twice"),
        }
    }

    fn try_to_enroll(
        &self,
        (paths, records): (&Paths, &Records),
        batch: Batch,
        layout: &Layout,
        check: impl FnOnce(&[Registration]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<Registration>> {
        let mut homes = Homes {
            layout,
            usual: self.home.as_deref(),
            checked: BTreeSet::new(),
        };
        if let (Some(csv), Some(out)) = (&self.csv, &self.out) {
            return enroll_fleet(self, batch, records, &mut homes, csv, out, check)
                .context("nobody was enrolled");
        }
        let (name, public_key) = (
            self.name.as_ref().expect("it is required without --csv"),
            self.public_key,
        );
        let enrolled = batch.enroll_one_if(
            paths,
            Applicant {
                name: name.clone(),
                home: homes.find(None)?,
                public_key,
            },
            |vehicle| check(std::slice::from_ref(vehicle)),
        )?;
        let session = enrolled.session;

        println!(
            "enrolled {name} as session {session}, under shard {}",
            session.prefix().root()
        );
        self.say_where_credentials_are(paths, name);
        Ok(vec![enrolled])
    }
}

/// `word` may be a session id, and the files here go by names.
fn own_name(paths: &Paths, word: &Name) -> anyhow::Result<Name> {
    let name = word.as_session().map(|it| paths.name_of(it)).transpose()?;
    Ok(name.flatten().unwrap_or_else(|| word.clone()))
}

/// The group's claims to the prefixes that the folder has as lost, by a restore that was given up.
fn claims_never_lost(authority: &Authority, survey: &Survey) -> anyhow::Result<PrefixClaims> {
    let (lost, signed) = (authority.lost_prefixes()?, survey.signed(authority));
    // Otherwise the restore has ended, and it is a lost history that has answered.
    let is_present = !authority
        .handshake_key()
        .id()
        .is_after(survey.latest().handshake_key.id());
    let claims = lost
        .keys()
        .filter(|it| is_present && !signed.prefixes.is_reserved(**it));
    let claims = claims.filter_map(|it| signed.prefixes.confirmed(*it));
    Ok(claims.map(|it| authority.sign(*it)).collect())
}

/// A shard that is given up is chosen only if its region has no prefix that is wholly sound.
fn check_none_is_given_up(layout: &Layout, vehicles: &[Registration]) -> anyhow::Result<()> {
    for Registration { name, session, .. } in vehicles {
        if let Some(shard) = layout.shard_of(*session)
            && layout.has_given_up(LogId::Shard(shard))
        {
            bail!(
                "{name} would go to shard {shard}, which has been given up, and no sound shard is known that may keep its \
                 reports. The name is still free. Add a server in a site with a new name, in the same region, and give \
                 that site a shard with `wrenfield add --resume SERVER`"
            );
        }
    }
    Ok(())
}

/// Such a vehicle is enrolled all the same, since a new key for it is the one way to end a block.
fn check_none_is_blocked(names: &[String]) -> anyhow::Result<()> {
    ensure!(
        names.is_empty(),
        "`revoke --unregistered` has blocked {}, so no report will be saved with those credentials. Use another name, or \
         end the block with `wrenfield enroll NAME --replace`, which makes new ones",
        text::list(names)
    );
    Ok(())
}

fn blocked_among(
    directory: &api::PublicDirectory,
    at_shards: &BTreeSet<SessionId>,
    vehicles: &[Registration],
) -> Vec<String> {
    let is_blocked =
        |it: &&Registration| blocks::is_listed(directory, it) || at_shards.contains(&it.session);
    Vec::from_iter(vehicles.iter().filter(is_blocked).map(|it| it.name.clone()))
}

/// Finds vehicles' home sites. A session is for life, so no vehicle goes to a far shard in silence.
struct Homes<'a> {
    layout: &'a Layout,
    usual: Option<&'a str>,
    checked: BTreeSet<SiteId>,
}

impl Homes<'_> {
    fn find(&mut self, name: Option<&str>) -> anyhow::Result<SiteId> {
        let site = match name.or(self.usual) {
            Some(name) => self.site_named(name)?,
            None if self.layout.has_regions() => {
                bail!(
                    "this group has regions, and a vehicle's reports stay in its home's for life; name that site with --home"
                )
            }
            None => SiteId(1),
        };
        if self.checked.insert(site) {
            self.check(site)?;
        }
        Ok(site)
    }

    /// Capitals matter only between sites whose names differ in nothing else.
    fn site_named(&self, name: &str) -> Result<SiteId, PlanError> {
        let mut alike = Vec::new();
        for (&id, site) in &self.layout.sites {
            if site.name == name {
                return Ok(id);
            }
            alike.extend(site.name.eq_ignore_ascii_case(name).then_some(id));
        }
        match alike[..] {
            [only] => Ok(only),
            _ => Err(PlanError::UnknownSite(name.into())),
        }
    }

    fn check(&self, site: SiteId) -> anyhow::Result<()> {
        const NEXT_STEP: &str = "`wrenfield add --resume SERVER`, with the root key and any server of that site, gives \
             it one, or brings the records here up to date";
        let (layout, nearest) = (self.layout, self.layout.roots_near(site));
        let nearest = layout.shards[&nearest[0]].placement.home;
        let [name, other] = [site, nearest].map(|id| &layout.sites[&id].name);
        ensure!(
            layout.may_hold(nearest, site),
            "no shard is known in {}, so the reports of a vehicle from {name} would leave it. Once it has 5 servers \
             in 3 sites, {NEXT_STEP}",
            layout.region_of(site)
        );
        let is_its_own = |root| layout.shards[&root].placement.home == site;
        if nearest != site && layout.roots().any(is_its_own) {
            eprintln!(
                "warning: the shards of site {name} have been given up, wholly or in part, so its vehicles go to one in {other}"
            );
        } else if nearest != site {
            eprintln!(
                "warning: no shard is known in site {name}, so its vehicles go to one in {other}; {NEXT_STEP}"
            );
        }
        Ok(())
    }
}

fn enroll_fleet(
    enroll: &Enroll,
    mut batch: Batch,
    records: &Records,
    homes: &mut Homes,
    csv: &Path,
    out: &Path,
    check: impl FnOnce(&[Registration]) -> anyhow::Result<()>,
) -> anyhow::Result<Vec<Registration>> {
    ensure!(
        !out.exists(),
        "{} exists, and may be the only copy of some keys; choose another --out. If it is from a run of this command that \
         was stopped, its vehicles are enrolled, so keep it and run `wrenfield register` instead",
        out.display()
    );
    let mut applicants = read_csv(enroll, homes, csv)?;
    let skipped = (enroll.skip_existing).then(|| records.keep_the_new(&mut applicants));
    let skipped = skipped.transpose()?;
    let mut keys = FleetKeys::begin(out)?;

    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} vehicles, {eta} left")?;
    let progress = ProgressBar::new(applicants.len() as u64).with_style(style);
    let mut registrations = Vec::new();
    for some in applicants.chunks(VEHICLES_AT_A_TIME) {
        for enrolled in batch.add(some)? {
            keys.add(&enrolled)?;
            registrations.push(enrolled.registration);
        }
        progress.inc(some.len() as u64);
    }
    check(&registrations)?;
    batch.commit_with(keys)?;
    progress.finish_and_clear();
    println!(
        "enrolled {}; their credentials are in {}",
        count(applicants.len(), "vehicle"),
        out.display()
    );
    if let Some(rows) = skipped {
        println!(
            "passed over {} that had been enrolled before",
            count(rows, "row")
        );
    }
    Ok(registrations)
}

fn read_csv(enroll: &Enroll, homes: &mut Homes, csv: &Path) -> anyhow::Result<Vec<Applicant>> {
    spreadsheet::read(csv, ["name", "home", "public_key"], |[name, home, key]| {
        let name = name.context("it has no name")?;
        ensure!(
            !LABELS.iter().any(|it| spreadsheet::is_heading(name, it)),
            "{name:?} looks like a header or a total, and a name is for life. Delete that row. If it really is a vehicle, \
             enrol it by itself, with `wrenfield enroll NAME`"
        );
        Ok(Applicant {
            name: name.parse()?,
            home: homes.find(home)?,
            public_key: enroll.key_in(key)?,
        })
    })
}
