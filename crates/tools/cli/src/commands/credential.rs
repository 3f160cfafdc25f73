//! `credential`: who may use the API, who may act for the root, and which key each server has.

use std::{
    collections::BTreeMap,
    iter,
    path::{Path, PathBuf},
    thread,
    time::Duration,
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use api::{Health, Identity, PublicDirectory};
use authority::{Authority, Issuer, Paths, read_credential_list};
use directory::{CredentialList, GroupVersion, Member, ServerId};
use orders::Folder;

use super::limits::{self, LimitFlags};
use crate::{
    consent::Consent,
    group::{Group, PROBE_TIMEOUT, Target, find_server, local_members},
    harm,
    overview::Overview,
    survey, text, times,
    unconfirmed::{REPEAT, confirm_credentials},
};

/// A server answers within 4 s, even with the control group down.
const PUBLISH_TIMEOUT: Duration = Duration::from_secs(6);
const UNCHECKED: &str = "* The group does not answer, so what that would do cannot be checked.";

/// Issue, list and revoke the credentials of readers, admins, scrapers, delegates and servers
#[derive(clap::Args)]
pub struct Credential {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Issue(Issue),
    List(List),
    Revoke(Revoke),
    Publish(Publish),
}

/// Write a folder with a new key and certificate. This needs the root key or --issuer, but not a running group
#[derive(clap::Args)]
struct Issue {
    role: Role,
    /// Lower-case letters, digits and '-'. For a server, its id or name
    name: String,
    /// Where to write it [default: credentials/NAME.ROLE in the group's directory, or the server's folder]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Give a name that is in use a new key, and end its old one
    // It renews a credential under its own name. The gain was not measured. Off by default, since it ends a key that
    // may be in use. Turn it on when that key is lost, stolen or due to be changed. See journal/credentials.md.
    #[arg(long)]
    replace: bool,
    /// Certify it with this delegated key, from `wrenfield credential issue issuer`, and not the root's
    #[arg(long, value_name = "DIR", conflicts_with_all = ["replace", "drop_limits"])]
    issuer: Option<PathBuf>,
    #[command(flatten)]
    limits: LimitFlags,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    /// May read reports, status and metrics
    Reader,
    /// May make every call
    Admin,
    /// May read metrics and health, and no reports
    Scraper,
    /// May enrol vehicles without the root key
    Enroller,
    /// May replace vehicles' trackers without the root key, up to a limit
    Workshop,
    /// May save reports for the vehicles that are given to it
    Gateway,
    /// May certify new servers without the root key
    Provisioner,
    /// May send commands to vehicles, and read no reports
    Sender,
    /// May give short-lived credentials without the root key
    Issuer,
    /// Replaces the certificate of a server that exists
    Server,
}

/// Show every credential on record, here or in the group
#[derive(clap::Args)]
struct List {
    // It gives output that a program can parse. The gain was not measured. Off by default, since people read the plain
    // form more easily. Turn it on in scripts. See journal/operators-tools.md.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

/// End a credential at every server, and name any that were not reached
///
/// It needs revocations.json from the group's directory, but not the root key. With an archive, it succeeds only once
/// every shard's backup has the revocation. Vehicles that an enroller has
/// already registered go on working. Servers that a provisioner has certified are cut off, until
/// `credential issue server` gives each a new certificate, so it asks if the group cannot spare them.
#[derive(clap::Args)]
struct Revoke {
    /// Such as `analyst`, or `analyst.reader` if two roles have that name
    name: String,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

/// Tell the group of credentials that were issued while it could not be reached
#[derive(clap::Args)]
struct Publish {
    /// A copy of the root's records, which hold no secrets [default: authority/credentials.json]
    file: Option<PathBuf>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Credential {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        match self.action {
            Action::Issue(issue) => issue.run(paths),
            Action::List(list) => list.run(paths),
            Action::Revoke(revoke) => revoke.run(paths),
            Action::Publish(Publish {
                file,
                consent,
                target,
            }) => {
                let list =
                    read_credential_list(&file.unwrap_or_else(|| paths.credential_list()))?.into();
                let mut audience = Audience::find(&target, paths)?;
                audience.ask_before_publishing(&list, &consent)?;
                audience.publish(&list)?;
                // With no directory, these records are most likely what lets an admin back in.
                if audience.directory.is_none() {
                    return Ok(());
                }
                audience.confirm(&list, "the list", REPEAT)
            }
        }
    }
}

impl Issue {
    fn run(self, paths: &Paths) -> anyhow::Result<()> {
        if let Some(folder) = &self.issuer {
            return self.run_as(&Issuer::open(folder)?, paths);
        }
        let mut authority = Authority::open(paths.dir())?;
        let mut audience = Audience::find(&self.target, paths);
        let mut is_rolling = false;
        let seen = audience.as_ref().ok().and_then(|it| it.directory.as_ref());
        let signed = match seen {
            Some(seen) => Some(seen.signed.clone()),
            None => survey::look(&self.target, paths, &paths.root_key())?
                .map(|mut group| anyhow::Ok(group.latest_directory_of_any_version()?.signed))
                .transpose()?,
        };
        match signed
            .as_ref()
            .map_or(Ok(()), |it| authority.check_root([it]))
        {
            // A new key may be just what the roll, or a restore that is to tell the group of it, is waiting for.
            Err(authority::Error::RollUnfinished) => is_rolling = true,
            checked => checked?,
        }
        let how_to_publish = match is_rolling {
            true => "root roll` again",
            false => "credential publish`",
        };
        if let Some(seen) = seen {
            authority.note_credentials(&authority.verified(&seen.signed).credentials)?;
            if matches!(self.role, Role::Server) {
                authority.servers().catch_up(&seen.layout)?;
            }
        }
        let holder = match self.role {
            Role::Server => Identity::Server(find_server(
                &authority.plan().members_in_service()?,
                &self.name,
            )?),
            _ => self.holder("")?,
        };
        let version = seen.map_or(authority.directory().group_version(), |it| it.group_version);
        let layout = seen.map_or_else(|| authority.layout(), |it| it.layout.clone());
        let is_server = matches!(holder, Identity::Server(_));
        // A thief may be why our admin is refused, so of what a visitor has read, only this name's records are taken.
        let theirs = authority.verified(&signed.unwrap_or_default()).credentials;
        let theirs = theirs.iter().filter(|it| it.holder == holder);
        let theirs =
            CredentialList::from(Vec::from_iter(theirs.map(|it| authority.sign(it.clone()))));
        let mut known = authority.credentials()?;
        known.merge(&theirs);
        let earlier = known.get(&holder).cloned();
        ensure!(
            self.replace || is_server || earlier.as_ref().is_none_or(|it| it.revoked),
            "{holder} is in use; choose another name, or end its key and make a new one with --replace"
        );
        let in_use = earlier.as_ref().filter(|it| !it.revoked);
        let folder = (self.out.clone()).unwrap_or_else(|| paths.credential_folder(&holder));
        // A sender's record shows no limits.
        let there = api::Credentials::load(&folder)
            .ok()
            .filter(|it| *it.identity() == holder);
        let limits = earlier.as_ref().and_then(|it| {
            let certified = there.as_ref().filter(|there| there.holder().key == it.key);
            it.limits
                .as_deref()
                .or(certified.map(|it| it.holder().scope.limits()))
        });
        let reached = audience.as_mut().ok().filter(|it| it.directory.is_some());
        let scope = (self.limits).scope_for(
            &holder,
            limits,
            (paths, &layout),
            reached.map(|it| &mut it.group),
        )?;
        // The record would be in every list that this folder gives the group, which would refuse them all.
        ensure!(
            !version.needs_migration()
                || GroupVersion::needed_by(&holder) <= version && scope == Default::default(),
            api::Refusal::NotMigrated
        );
        ensure!(
            GroupVersion::needed_by(&holder) <= version,
            "{}. Issue this where the group can be reached, once that is done",
            api::Refusal::NotFinalised
        );
        check_is_free(&folder, &holder)?;
        // Only the earlier certificate has the earlier list. Without it, the reader is told to check its cursors.
        let scope = match there {
            Some(earlier) => scope.succeeding(&earlier.holder().scope),
            None => scope,
        };
        if let Identity::Server(id) = holder {
            let harms = match &mut audience {
                Ok(audience) => audience.harms_of_a_new_key(id),
                Err(_) => vec![UNCHECKED.into()],
            };
            if !harms.is_empty() {
                self.consent.ask(&format!(
                    "This ends the key of server {id}, which is then cut off until it restarts with the new one.\n{}\n\
                     Replace one certificate at a time, and run `wrenfield status --wait` after each restart.",
                    harms.join("\n")
                ))?;
            }
        }

        authority.note_credentials(&theirs)?;
        let record = authority.issue_within(holder.clone(), &scope, &folder)?;
        println!("issued {holder} in {}", folder.display());
        if is_server {
            println!(
                "its old key ends now: put key.pem, cert.pem and root.pem in its credentials_dir, and restart it"
            );
        }
        // The only admin may be renewing itself too late, and its new key is then the only one that gets a connection.
        if let Ok(audience) = &mut audience
            && matches!(holder, Identity::Admin(_))
            && audience.group.scope().has_expired(times::now())
        {
            audience.group = audience.group.showing(&api::Credentials::load(&folder)?);
        }
        let told = audience.and_then(|audience| audience.publish(&record).map(|_| audience));
        if let Ok(audience) = &told
            && audience.directory.is_some()
            && in_use.is_some()
        {
            let next_step = "Once that is mended, run `wrenfield credential publish`";
            audience.confirm(&record, "the new key", next_step)?;
        }
        if let Err(error) = told {
            ensure!(
                !is_server && earlier.is_none(),
                "the old key works and the new one may not, until you run `wrenfield {how_to_publish}: {error:#}"
            );
            ensure!(
                !matches!(holder, Identity::Sender(_)),
                "it cannot send until you run `wrenfield {how_to_publish}: {error:#}"
            );
            println!(
                "it works already; `wrenfield credential publish` adds it to the group's list"
            );
        }
        Ok(())
    }

    fn run_as(&self, issuer: &Issuer, paths: &Paths) -> anyhow::Result<()> {
        let holder = self.holder(&format!(".{}", issuer.identity().role_and_name().1))?;
        // Only to look names up, and only if this machine has credentials for that.
        let group = self
            .limits
            .names_vehicles()
            .then(|| self.target.connect(paths));
        let mut group = group.and_then(Result::ok);
        let scope = (self.limits).scope_from(issuer, &holder, paths, group.as_mut())?;
        let folder = (self.out.clone()).unwrap_or_else(|| paths.credential_folder(&holder));
        check_is_free(&folder, &holder)?;
        issuer.issue(&holder, &scope, &folder)?;
        let limits = limits::describe(scope.limits());
        println!("issued {holder} in {}: {limits}", folder.display());
        Ok(())
    }

    /// `suffix` follows the name.
    fn holder(&self, suffix: &str) -> anyhow::Result<Identity> {
        let role = match self.role {
            Role::Server => bail!("only the root key or a provisioner certifies a server"),
            Role::Issuer => Identity::Issuer,
            Role::Reader => Identity::Reader,
            Role::Admin => Identity::Admin,
            Role::Scraper => Identity::Scraper,
            Role::Enroller => Identity::Enroller,
            Role::Provisioner => Identity::Provisioner,
            Role::Sender => Identity::Sender,
            Role::Gateway => Identity::Gateway,
            Role::Workshop => Identity::Workshop,
        };
        // It becomes one label of a DNS name.
        let is_allowed =
            |each: char| each.is_ascii_lowercase() || each.is_ascii_digit() || each == '-';
        let name = &self.name;
        ensure!(
            (1..=63).contains(&name.len())
                && name.chars().all(is_allowed)
                && name.trim_matches('-') == name,
            "a name is 1 to 63 lower-case letters and digits, with '-' allowed between them"
        );
        Ok(role(format!("{name}{suffix}")))
    }
}

fn check_is_free(folder: &Path, holder: &Identity) -> anyhow::Result<()> {
    match api::Credentials::load(folder) {
        Ok(there) if there.identity() != holder => {
            bail!(
                "{} holds the key of {}; choose another --out",
                folder.display(),
                there.identity()
            )
        }
        _ => Ok(()),
    }
}

impl List {
    fn run(self, paths: &Paths) -> anyhow::Result<()> {
        self.target.check_is_one_group(paths)?;
        let in_group = self
            .target
            .connect(paths)
            .and_then(|mut group| group.latest_directory_of_any_version());
        let in_group = in_group.map(|directory| directory.signed.credentials);
        let (mut all, published) = match (read_credential_list(&paths.credential_list()), in_group)
        {
            (Ok(here), Err(error)) => {
                eprintln!(
                    "warning: these are only the records here, which may lack revocations: {error:#}"
                );
                (here.into(), None)
            }
            (here, in_group) => (
                CredentialList::from(here.unwrap_or_default()),
                Some(in_group?),
            ),
        };
        published.iter().for_each(|list| all.merge(list));
        if self.json {
            println!(
                "{}",
                serde_json::to_string_pretty(&Vec::from_iter(all.iter()))?
            );
            return Ok(());
        }
        let row = |it: &directory::Credential| {
            let (role, name) = it.holder.role_and_name();
            let is_unpublished = published
                .as_ref()
                .is_some_and(|list| list.rival_of(it) != Some(it));
            let expires = it.limits.as_ref().and_then(|it| it.expires);
            let state = match all.get(&it.holder) {
                Some(in_force) if in_force.revoked => "revoked",
                Some(in_force) if in_force != it => "displaced",
                _ if all
                    .get(&Identity::Root(it.root))
                    .is_some_and(|it| it.revoked) =>
                {
                    "retired"
                }
                _ if expires.is_some_and(|it| it <= times::now()) => "expired",
                _ => "valid",
            };
            let state = if is_unpublished {
                format!("{state}, not published")
            } else {
                state.into()
            };
            let limits = it.limits.as_deref().map_or("-".into(), limits::describe);
            [
                name,
                role.into(),
                hex::encode(&it.key.0[..8]),
                limits,
                state,
            ]
        };
        println!(
            "{}",
            text::table(
                ["NAME", "ROLE", "KEY", "LIMITS", "STATE"],
                &Vec::from_iter(all.iter().map(row))
            )
            .trim_end()
        );
        Ok(())
    }
}

impl Revoke {
    fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (file, name) = (paths.revocations(), &self.name);
        let mut records = read_credential_list(&file)
            .context("copy revocations.json from beside the root key")?;
        records.retain(|it| format!("{}.", it.value.holder).starts_with(&format!("{name}.")));
        let directory::Credential { holder, serial, .. } = match &records[..] {
            [record, rest @ ..] if rest.iter().all(|it| it.value.holder == record.value.holder) => {
                record.value.clone()
            }
            [] => bail!(
                "{} has no credential called {name}; see `wrenfield credential list`, and for a server `wrenfield remove`. \
                 What an issuer gave ends when it expires, or when that issuer is revoked",
                file.display()
            ),
            several => bail!(
                "say which: {}",
                text::list(several.iter().map(|it| &it.value.holder))
            ),
        };
        let mut audience = Audience::find(&self.target, paths)?;
        let latest = audience
            .directory
            .as_ref()
            .and_then(|seen| seen.signed.credentials.get(&holder));
        ensure!(
            latest.is_none_or(|it| it.serial <= serial),
            "{holder} has had a new key since {} was written; copy it again from beside the root key",
            file.display()
        );
        let records = records.into();
        audience.ask_before_publishing(&records, &self.consent)?;
        let is_recorded = audience
            .publish(&records)
            .with_context(|| format!("{holder} is not revoked"))?;
        let authority = Authority::open(paths.dir());
        // A restore repeats what the authority's folder has noted.
        ensure!(
            is_recorded
                || authority.is_ok()
                || audience.sign_that_needs_a_restore() != Some(api::Rollback::CopiedDisk),
            "{holder} is refused for now, but the servers are on copies of their disks, and forget that if they all \
             restart, and no restore will know of it. Repeat this after `wrenfield restore`, or beside the root key"
        );
        match authority {
            Ok(authority) => authority.note_credentials(&records)?,
            // A folder that is read-only must not fail a revocation.
            Err(_) => paths.note_revocations(&records).unwrap_or_else(|why| {
                eprintln!(
                    "warning: it could not be noted here, so repeat it after any unsafe recovery or restore: {why}"
                )
            }),
        }
        if let Identity::Workshop(name) = &holder {
            println!(
                "the trackers that {holder} fitted still work; `wrenfield replacements --workshop {name}` lists them, and can undo them"
            );
        }
        if matches!(holder, Identity::Issuer(_)) {
            println!("every credential that {holder} gave ends with it");
        }
        if matches!(holder, Identity::Provisioner(_)) {
            paths.distrust_provisioner(&holder)?;
            println!(
                "if {holder} was stolen, the thief has had the group secret: run `wrenfield rekey --fresh`"
            );
        }
        audience.confirm(&records, "the revocation", REPEAT)?;
        println!("revoked {holder}");
        Ok(())
    }
}

/// The servers that must hear of a change.
struct Audience {
    group: Group,
    /// `None` if no server would give it, which is so when our own credentials have been revoked.
    directory: Option<PublicDirectory>,
    servers: BTreeMap<ServerId, Member>,
}

impl Audience {
    fn find(target: &Target, paths: &Paths) -> anyhow::Result<Self> {
        let mut group = target.connect(paths)?;
        // The first to answer may have been removed from another machine, and have heard nothing since.
        let (directory, servers) = match (
            group.latest_directory_of_any_version(),
            local_members(paths),
        ) {
            (Ok(seen), _) => {
                let servers = seen.layout.in_service();
                (Some(seen), servers)
            }
            (Err(error), listed) => (None, listed.map_err(|_| error)?),
        };
        Ok(Self {
            group,
            directory,
            servers,
        })
    }

    fn sign_that_needs_a_restore(&self) -> Option<api::Rollback> {
        Overview::sign_that_needs_a_restore(&self.group.statuses(&self.servers))
    }

    /// Waits until the keys that `records` end would stay ended after a return to snapshots. A server's are left to
    /// `rekey --fresh`, without which its thief has the group secret anyway.
    fn confirm(
        &self,
        records: &CredentialList,
        change: &str,
        next_step: &str,
    ) -> anyhow::Result<()> {
        let mut endings = Vec::from(records.clone());
        endings
            .retain(|it| it.value.ends_a_key() && !matches!(it.value.holder, Identity::Server(_)));
        let has_no_backups =
            |it: &PublicDirectory| it.archive.is_none() || it.group_version.needs_migration();
        // A group that waits for a restore makes no backups, and the restore reads its disks.
        if endings.is_empty()
            || self.directory.as_ref().is_some_and(has_no_backups)
            || self.sign_that_needs_a_restore().is_some()
        {
            return Ok(());
        }
        let servers = self
            .servers
            .iter()
            .map(|(&id, it)| self.group.at(id, it).with_timeout(2 * PUBLISH_TIMEOUT));
        confirm_credentials(&Vec::from_iter(servers), &endings.into(), change, next_step)
    }

    fn harms_of_a_new_key(&mut self, id: ServerId) -> Vec<String> {
        let Some(seen) = &self.directory else {
            return vec![UNCHECKED.into()];
        };
        let (series, accepted) = (
            seen.signed.series(),
            self.group.refusing_also(&seen.signed.credentials),
        );
        let running = accepted.at_each(&self.servers, |server| {
            server.with_timeout(PROBE_TIMEOUT).server_status()
        });
        // One that is down, or cut off already, loses nothing more.
        let is_running = running.get(&id).is_some_and(Result::is_ok);
        let mut harms = harm::of_cutting_off(
            &mut self.group,
            &is_running.then_some(id).into_iter().collect(),
        );

        // Its copy of the secret is encrypted under its old key, so it will need a peer's.
        let mut others = running
            .iter()
            .filter(|(other, _)| **other != id)
            .flat_map(|(_, status)| status);
        if !others.any(|other| other.saved_series == series && other.health != Health::NoKeys) {
            harms.push(
                "* No other server is seen to have the group secret. If none has, nothing is acknowledged until \
                 `wrenfield rekey --fresh`."
                    .into(),
            );
        }
        harms
    }

    fn ask_before_publishing(
        &mut self,
        records: &CredentialList,
        consent: &Consent,
    ) -> anyhow::Result<()> {
        let bars_servers = |it: &directory::Credential| match it.holder {
            Identity::Server(_) => true,
            Identity::Provisioner(_) => it.revoked,
            _ => false,
        };
        // With no directory, these records are most likely what lets an admin back in.
        let Some(seen) = self
            .directory
            .as_ref()
            .filter(|_| records.iter().any(bars_servers))
        else {
            return Ok(());
        };
        let cut_off = harm::servers_cut_off_by(records, &self.group, seen);
        let harms = harm::of_cutting_off(&mut self.group, &cut_off);
        let servers = text::servers(&Vec::from_iter(cut_off.iter().copied()));
        let what = format!(
            "This cuts off {servers}, until each restarts with a new certificate from the root."
        );
        if harms.is_empty() {
            if !cut_off.is_empty() {
                eprintln!("{what}");
            }
            return Ok(());
        }
        consent.ask(&format!(
            "{what}\n{}\nUnless a thief has a key, first replace their certificates one at a time, with \
             `wrenfield credential issue server ID`.",
            harms.join("\n")
        ))
    }

    /// Servers also tell each other, but only an answer shows that one has heard. Returns whether the control group has.
    fn publish(&self, records: &CredentialList) -> anyhow::Result<bool> {
        let answers = self.group.at_each(&self.servers, |server| {
            server.with_timeout(PUBLISH_TIMEOUT).publish(records)
        });
        let missed: Vec<_> = answers
            .iter()
            .filter_map(|(id, answer)| Some((id, answer.as_ref().err()?)))
            .collect();
        if let Some((_, error)) = missed.first().filter(|_| missed.len() == answers.len()) {
            bail!("no server was reached: {error}");
        }
        println!(
            "reached {} of {}",
            answers.len() - missed.len(),
            text::count(answers.len(), "server")
        );
        for (id, error) in &missed {
            println!(
                "not reached: server {id} ({}), which will hear from its peers: {error}",
                self.servers[id].name
            );
        }
        // The first answers come before the control group has had time to commit it.
        let reached = answers.iter().filter(|(_, answer)| answer.is_ok()).take(1);
        let reached = reached
            .map(|(id, _)| (*id, self.servers[id].clone()))
            .collect();
        let deadline = Instant::now() + PUBLISH_TIMEOUT;
        let is_recorded = || {
            thread::sleep(Duration::from_millis(100));
            let answers = self.group.at_each(&reached, |server| {
                server.with_timeout(PUBLISH_TIMEOUT).publish(records)
            });
            answers
                .values()
                .flatten()
                .any(|progress| progress.is_done())
        };
        let is_recorded = iter::repeat_with(is_recorded)
            .take_while(|_| Instant::now() < deadline)
            .any(|is_done| is_done);
        if !is_recorded {
            println!("the control group has yet to record it, and `wrenfield status` may say why");
        }
        Ok(is_recorded)
    }
}
