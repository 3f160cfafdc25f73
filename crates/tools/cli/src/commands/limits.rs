//! The flags of `credential issue` that hold a credential to less than its role allows.

use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use api::{Identity, Name, Refusal, Scope, WallTime};
use authority::{Issuer, Paths};
use directory::{GroupVersion, Issues, Layout, Limits};
use wire::SessionId;

use crate::{group::Group, handover, spreadsheet, text, times, vehicle_list::at_once};

/// A fleet of two million replaces about 160 trackers a day, at many workshops.
const USUAL_REPLACEMENTS_A_DAY: u32 = 20;
/// A working day.
const USUAL_LONGEST_LIFE: Duration = Duration::from_secs(12 * 3600);

#[derive(clap::Args)]
#[command(next_help_heading = "Limits")]
pub struct LimitFlags {
    /// End it at this time, like 2027-12-31T23:59:59Z, or after this long, like 90d [default: never, or as late as --issuer may]
    #[arg(long, value_name = "WHEN", value_parser = times::deadline)]
    expires: Option<WallTime>,
    /// Let it reach only the vehicles of these regions
    #[arg(long = "region", value_name = "NAME,...", value_delimiter = ',')]
    regions: Option<Vec<String>>,
    /// Let it reach only the vehicles in this CSV file, at most 5,000. Its header is `name`, and if you like `session`
    #[arg(long, value_name = "FILE")]
    vehicles: Option<PathBuf>,
    /// Let a reader reach only what those vehicles, at most 2,500, have delivered since this time, like 2027-01-04T16:00:00Z
    #[arg(long, value_name = "WHEN", value_parser = times::past, requires = "vehicles")]
    since: Option<times::Past>,
    /// How many trackers a workshop may replace in any 24 hours [default: 20]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    replacements_a_day: Option<u32>,
    /// The roles that an issuer may give [default: reader]
    #[arg(long, value_name = "ROLE,...", value_delimiter = ',', value_parser = Scope::ISSUABLE_ROLES)]
    roles: Option<Vec<String>>,
    /// The longest that an issuer's credentials may last [default: 12h]
    #[arg(long, value_name = "SPAN", value_parser = times::whole_seconds)]
    max_life: Option<Duration>,
    /// With --replace, leave out a limit that the old key had
    // It widens a credential under its own name. Off by default, since a key that was only being renewed would otherwise
    // come to see the whole fleet. Turn it on when that is meant. See journal/workshops-and-limits.md.
    #[arg(long)]
    drop_limits: bool,
}

impl LimitFlags {
    /// `earlier` are the limits of the name's last key, even if that has been revoked.
    pub fn scope_for(
        &self,
        holder: &Identity,
        earlier: Option<&Limits>,
        (paths, layout): (&Paths, &Layout),
        group: Option<&mut Group>,
    ) -> anyhow::Result<Scope> {
        let is_a_workshop = matches!(holder, Identity::Workshop(_));
        self.check_suit(holder)?;
        let given = [
            self.expires.is_some(),
            self.regions.is_some(),
            self.vehicles.is_some(),
            self.since.is_some(),
        ];
        if let Some(it) = earlier.filter(|_| !self.drop_limits) {
            let had = [
                it.expires.is_some(),
                it.regions.is_some(),
                it.vehicles.is_some(),
                it.since.is_some(),
            ];
            ensure!(
                had.iter().zip(given).all(|(had, has)| has || !had),
                "the key of {holder} has limits ({}); give each kind again, or --drop-limits",
                describe(it)
            );
        }
        let known = BTreeSet::from_iter(layout.sites.values().flat_map(|it| &it.region.0));
        for region in self.regions.iter().flatten() {
            ensure!(!known.is_empty(), "this group has no regions");
            ensure!(
                known.contains(region),
                "there is no region {region:?}; the group has {}",
                text::list(&known)
            );
        }
        let usual = is_a_workshop.then_some(USUAL_REPLACEMENTS_A_DAY);
        let limits = Limits {
            replacements_a_day: self.replacements_a_day.or(usual),
            expires: self.expires,
            regions: self.regions.clone().map(BTreeSet::from_iter),
            vehicles: None,
            since: None,
            issues: (matches!(holder, Identity::Issuer(_)).then(|| self.issues())).transpose()?,
        };
        self.with_vehicles(limits, paths, group)
    }

    /// For a credential that `issuer` gives. A limit that is left out is the issuer's own.
    pub fn scope_from(
        &self,
        issuer: &Issuer,
        holder: &Identity,
        paths: &Paths,
        group: Option<&mut Group>,
    ) -> anyhow::Result<Scope> {
        let (ours, name, now) = (issuer.scope().limits(), issuer.identity(), times::now());
        ensure!(
            !issuer.scope().has_expired(now),
            "{name} has expired; `wrenfield credential issue issuer` makes another, beside the root key"
        );
        let life_s = ours.issues.as_ref().map_or(0, |it| it.longest_life_s);
        let latest = WallTime((now.0 + u64::from(life_s) * 1000).next_multiple_of(1000));
        let latest = ours.expires.map_or(latest, |it| it.min(latest));
        let limits = Limits {
            expires: self.expires.or(Some(latest)),
            regions: (self.regions.clone().map(BTreeSet::from_iter)).or(ours.regions.clone()),
            ..Limits::default()
        };
        (issuer
            .scope()
            .may_issue(holder, &Scope::new(limits.clone(), None)))
        .with_context(|| format!("{name} cannot issue that"))?;
        self.check_suit(holder)?;
        ensure!(
            limits.expires <= Some(latest),
            "{name} may give nothing that lasts past {}; give an earlier --expires, or none",
            times::date(latest)
        );
        self.with_vehicles(limits, paths, group)
    }

    fn with_vehicles(
        &self,
        limits: Limits,
        paths: &Paths,
        mut group: Option<&mut Group>,
    ) -> anyhow::Result<Scope> {
        let Some(file) = &self.vehicles else {
            return Ok(Scope::new(limits, None));
        };
        let most = (self.since).map_or(Scope::MAX_VEHICLES, |_| Scope::MAX_DATED_VEHICLES);
        let sessions = read_sessions((file, most), paths, group.as_deref_mut())?;
        let Some(since) = self.since else {
            return Ok(Scope::new(limits, Some(sessions)));
        };
        let group = group.context(
            "only the group knows which reports came after --since, and it does not answer",
        )?;
        // Servers of release 0.3.0 would refuse the certificate, and every list of credentials that had its record.
        ensure!(
            group.latest_directory()?.group_version >= GroupVersion::V4,
            Refusal::NotFinalised
        );
        let date = handover::date_of(group, since)?;
        let firsts = at_once(group, &Vec::from_iter(sessions), |group, &session| {
            Ok((session, handover::first_report_since(group, session, date)?))
        })?;
        eprintln!(
            "note: it reaches each vehicle's reports from the first that was received at {} or later. {}",
            times::date(date),
            handover::STILL_ON_BOARD
        );
        Ok(Scope::since(limits, date, &firsts.into_iter().collect()))
    }

    pub fn names_vehicles(&self) -> bool {
        self.vehicles.is_some()
    }

    /// No server would hold the role to any other limit.
    fn check_suit(&self, holder: &Identity) -> anyhow::Result<()> {
        let role = holder.role_and_name().0;
        ensure!(
            self.replacements_a_day.is_none() || role == "workshop",
            "--replacements-a-day is only for a workshop"
        );
        ensure!(
            self.since.is_none() || role == "reader",
            "--since is only for a reader"
        );
        ensure!(
            self.roles.is_none() && self.max_life.is_none() || role == "issuer",
            "--roles and --max-life are only for an issuer"
        );
        ensure!(
            matches!(role, "reader" | "workshop")
                || self.vehicles.is_none() && (self.regions.is_none() || role == "issuer"),
            "--region and --vehicles are only for a reader or a workshop, and --region for an issuer too"
        );
        ensure!(
            self.expires.is_none() || !matches!(role, "server" | "provisioner"),
            "no clock may cut a server off, so neither a server nor the provisioner that certifies it can expire; end \
             them with `wrenfield remove` and `wrenfield credential revoke`"
        );
        Ok(())
    }

    fn issues(&self) -> anyhow::Result<Issues> {
        let roles = BTreeSet::from_iter(self.roles.clone().unwrap_or(vec!["reader".into()]));
        ensure!(
            self.regions.is_none() || roles.iter().all(|it| it == "reader"),
            "only a reader can be held to regions, so an issuer with --region can have no other --roles"
        );
        let life_s = self.max_life.unwrap_or(USUAL_LONGEST_LIFE).as_secs();
        ensure!(
            (1..=90 * 86_400).contains(&life_s),
            "give a --max-life from 1s to 90d, since what an issuer gives cannot be revoked by itself"
        );
        let longest_life_s = life_s as u32;
        Ok(Issues {
            roles,
            longest_life_s,
        })
    }
}

/// A name's session is taken from the file, or else from the group, or else from the root's list of vehicles.
fn read_sessions(
    (file, most): (&Path, usize),
    paths: &Paths,
    mut group: Option<&mut Group>,
) -> anyhow::Result<BTreeSet<SessionId>> {
    let rows = spreadsheet::read(file, ["name", "session"], |[name, session]| {
        let name: Name = name.context("it has no name")?.parse()?;
        let session = session.map(str::parse::<SessionId>).transpose()?;
        ensure!(
            session.is_none_or(|it| it.is_named(name.as_str())),
            "that is not the session of {name}"
        );
        Ok((name, session))
    })?;
    ensure!(
        (1..=most).contains(&rows.len()),
        "{} has {}, and such a credential may list 1 to {}; for more, use --region or several credentials",
        file.display(),
        text::count(rows.len(), "vehicle"),
        text::number(most as u64)
    );
    let ledger = Some(paths.ledger()).filter(|it| it.exists());
    let ours = ledger.map(|it| authority::read_ledger(&it)).transpose()?;
    let ours = ours.into_iter().flatten().map(|it| (it.name, it.session));
    let ours = HashMap::<_, _>::from_iter(ours);
    let mut answers = true;
    let find = |(name, session): (Name, Option<SessionId>)| {
        if let Some(session) = session {
            return Ok(session);
        }
        if let Some(&listed) = ours.get(name.as_str()) {
            let Some(group) = group.as_mut().filter(|_| answers) else {
                return Ok(listed);
            };
            let checked = check_with(group, paths, &name, listed)?;
            // Each call that fails takes seconds.
            answers = checked.is_some();
            return Ok(checked.unwrap_or(listed));
        }
        let group = group.as_mut().with_context(|| {
            format!(
                "{name} was not enrolled here, and the group does not answer; add a column `session`, from \
                 `wrenfield vehicles`"
            )
        })?;
        let found = group.ask(|server| server.look_up(name.as_str()))?;
        found.with_context(|| format!("no vehicle is named {name}; enrol it first, or take it out"))
    };
    rows.into_iter().map(find).collect()
}

/// The list here may have a session that was enrolled offline, under a name that was taken. `None` if the group cannot say.
fn check_with(
    group: &mut Group,
    paths: &Paths,
    name: &Name,
    listed: SessionId,
) -> anyhow::Result<Option<SessionId>> {
    let agrees = group.ask(|server| match server.find(name.as_str()) {
        Err(api::Error::Refused(Refusal::AmbiguousName(_))) => Ok(false),
        found => found.map(|it| it.is_none_or(|it| it == listed)),
    });
    match agrees {
        Ok(true) => Ok(Some(listed)),
        Ok(false) => group.look_up_by_hash(paths, name, Some(listed)),
        Err(error) => {
            eprintln!("note: names are taken to be the vehicles that are listed here: {error:#}");
            Ok(None)
        }
    }
}

pub fn describe(limits: &Limits) -> String {
    let each = [
        limits.issues.as_ref().map(|it| {
            let life = humantime::format_duration(Duration::from_secs(it.longest_life_s.into()));
            format!("issues {} for {life}", text::list(&it.roles))
        }),
        (limits.replacements_a_day).map(|it| format!("{it} a day")),
        (limits.regions.as_ref()).map(|it| format!("in {}", text::list(it))),
        limits.vehicles.map(|it| text::count(it, "vehicle")),
        (limits.since).map(|it| format!("reports since {}", times::date(it))),
        (limits.expires).map(|it| format!("until {}", times::date(it))),
    ];
    Vec::from_iter(each.into_iter().flatten()).join(", ")
}
