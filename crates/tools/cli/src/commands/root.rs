//! `root`: replacing the root key with the successor that was named in advance.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use api::{
    Client, Credentials, Identity, Refusal, Registration, Rollback, Summary, sizes::json_bytes,
    vehicles::VehiclesQuery,
};
use authority::{Authority, KeyFile, Paths};
use directory::{Credential, GroupVersion, LogId, ServerId, Statements};
use orders::{Current, Members, Servers, Unheard};
use wire::SessionId;

use super::{
    keys::{rekey_fresh, rekey_fresh_at},
    register::register_listed,
};
use crate::{
    consent::Consent,
    group::{Group, PROBE_TIMEOUT, Target},
    harm,
    order_size::Order,
    overview::Overview,
    survey::{self, Without},
    text,
};

/// Servers that have just started have heard by then which of their peers are on copies.
const COLD_START: Duration = Duration::from_secs(10);
/// How often a roll begins again because the old root has signed more. Its thief could keep that up.
const MAX_REFUSALS: usize = 4;

/// Replace the root key, because it is old, lost or stolen, or keep it under a passphrase
///
/// Run `root roll`, give every server and operator new credentials with `credential issue`, and then run
/// `root retire`. Vehicles follow by themselves, however long they sleep.
#[derive(clap::Args)]
pub struct Root {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Roll(Roll),
    Retire(Retire),
    Passphrase(crate::passphrases::SetPassphrase),
}

/// Make the successor the root, and name its own successor. It is also a `rekey --fresh`, and is safe to repeat
///
/// It needs the authority's folder or a backup of it, but not the old root's key. The group keeps whatever was
/// issued, replaced or revoked after that backup was made.
#[derive(clap::Args)]
struct Roll {
    /// The successor's key, which `init` or the last roll wrote
    key: PathBuf,
    /// The key to name as the next successor. It is made if it is missing [default: a new one, in successor/]
    #[arg(long, value_name = "FILE")]
    next: Option<PathBuf>,
    /// The folder is up to date, so a key that only the group has a record of is a thief's: put back those on record here
    // It undoes a thief's changes of keys. The gain was not measured. Off by default, since from a stale folder it
    // would undo honest ones. Turn it on when the root key was stolen and this folder is current. See
    // journal/bug-131-undone-revocation-goes-unnoticed.md.
    #[arg(long)]
    stolen: bool,
    #[command(flatten)]
    without: Without,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

/// End the old root's certificates, once all have been replaced. It is also a `rekey --fresh`
///
/// Vehicles keep theirs, which from then on count only for the keys that are registered with the group. So it first
/// registers every vehicle in the authority's list, and afterwards names each that is in no list or has another key.
#[derive(clap::Args)]
struct Retire {
    /// An enroller's or a workshop's vehicles.csv. Give one for each that there has been
    #[arg(long = "vehicles", value_name = "FILE")]
    lists: Vec<PathBuf>,
    /// The old root was stolen, so revoke the vehicles that are in no list, or whose keys were replaced off the record. It names them, and asks first
    // It ends the vehicles that a thief enrolled. The gain was not measured. Off by default, since it also revokes
    // honest vehicles that are in no list. Turn it on when the old root was stolen and you have every list. See
    // journal/bug-094-retired-roots-vehicles-go-on.md.
    #[arg(long)]
    stolen: bool,
    #[command(flatten)]
    without: Without,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Root {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        match self.action {
            Action::Roll(roll) => roll.run(paths),
            Action::Retire(retire) => retire.run(paths),
            Action::Passphrase(set) => set.run(paths),
        }
    }
}

impl Roll {
    fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut seen = Statements::default();
        let names_a_successor = self.next.as_ref().is_some_and(|it| it.exists());
        let group = match survey::look(&self.target, paths, &self.key) {
            // This is how such a folder comes to know them. It must not make up a successor that the group never had.
            Err(error) if error.is::<survey::Stranger>() && names_a_successor => None,
            group => group?,
        };
        let is_out_of_reach = group.is_none();
        if let Some(mut group) = group {
            let latest = group.latest_directory()?;
            seen = latest.signed.clone();
            Authority::check_roll(paths, &self.key, self.next.as_deref(), &seen)?;
            // Otherwise the last rollover must first be ended, which the folder will say.
            if (seen.root_number().checked_sub(1)).is_none_or(|it| seen.is_retired(it)) {
                // Once the folder has rolled, its other commands are refused until the group follows.
                survey::await_the_unheard(|| {
                    let latest = group.latest_directory()?;
                    let silent = self.check_is_trusted(paths, &group, &latest)?;
                    let may_go_on =
                        silent.is_empty() || self.awaits_a_restore(paths).unwrap_or(true);
                    ensure!(may_go_on, Unheard(silent));
                    Ok(())
                })?;
                self.check_size(paths, &group, &latest)?;
            }
        }
        if KeyFile::is_encrypted(&paths.root_key()) && !KeyFile::is_encrypted(&self.key) {
            eprintln!(
                "warning: the old root key had a passphrase, and the new one has none; see `wrenfield root passphrase`"
            );
        }
        let roll = || Authority::roll(paths.dir(), &self.key, self.next.as_deref());
        let mut authority = match roll() {
            // `retire` needs the group to be under this folder's root, and a restore needs this roll first.
            Err(authority::Error::NotRetired)
                if names_a_successor
                    && (is_out_of_reach
                        || is_behind(paths, &seen)?
                        || self.awaits_a_restore(paths)?) =>
            {
                self.take_as_retired(paths)?;
                roll()?
            }
            rolled => rolled?,
        };
        let number = authority.root_number();
        let next = self
            .next
            .clone()
            .unwrap_or_else(|| paths.successor_key(number + 1));
        println!(
            "root {number} is now the root here. Back up the authority's folder, which has its key"
        );
        if authority.is_the_successor(&next) {
            println!(
                "move {} offline, to another place: it is the next successor",
                next.display()
            );
        } else {
            println!(
                "the next successor is still the key that this roll named when it was first run, so keep that one"
            );
        }
        check_is_the_latest(&authority, &[seen])?;

        if self.awaits_a_restore(paths)? {
            println!(
                "the group is waiting for `wrenfield restore`, which will found the next under this root"
            );
            return Ok(());
        }
        let series = self
            .tell_group(&mut authority, paths)
            .map_err(survey::or_a_new_admin)
            .context("the group has yet to follow; run this again")?;
        println!(
            "the group is under root {number} (series {series}), and vehicles are handshaking again"
        );
        println!(
            "The old root's enrollers and workshops are refused from now on, and its other certificates still work. To end them:"
        );
        println!(
            "  wrenfield credential issue server ID, and restart it, for one server at a time"
        );
        println!(
            "  wrenfield credential issue ROLE NAME --replace, for each admin, reader, scraper, gateway and sender"
        );
        println!(
            "  issue enrollers, workshops, issuers and provisioners under new names, and revoke the old ones"
        );
        println!(
            "  wrenfield root retire, with --stolen if it was, and --vehicles for each enroller's and workshop's list"
        );
        println!(
            "Any copy of {} must be made again.",
            paths.revocations().display()
        );
        Ok(())
    }

    /// The order has the group's statements twice: as they were surveyed, and signed again with the records here.
    fn check_size(
        &self,
        paths: &Paths,
        group: &Group,
        seen: &api::PublicDirectory,
    ) -> anyhow::Result<()> {
        let ours = authority::read_credential_list(&paths.credential_list());
        let (ours, mut signed) = (ours.unwrap_or_default().into(), seen.signed.clone());
        signed.credentials.merge(&ours);
        let mut bytes = json_bytes(&(&signed, &seen.signed));
        if self.stolen && !Order::fits(bytes) {
            signed.credentials = ours;
            bytes = json_bytes(&signed);
        }
        let mut servers = seen.layout.in_service();
        servers.retain(|id, _| !self.without.servers.contains(id));
        Order::FreshRekey.check_size(bytes, group, &servers)
    }

    /// A server reads its roots only as it starts. One that lacks the successor would refuse every new credential.
    /// Returns the servers that did not say.
    fn check_is_trusted(
        &self,
        paths: &Paths,
        group: &Group,
        seen: &api::PublicDirectory,
    ) -> anyhow::Result<Vec<ServerId>> {
        if Authority::public_key_in(&self.key)? != seen.handshake_key.successor {
            return Ok(Vec::new());
        }
        let mut servers = seen.layout.in_service();
        servers.retain(|id, _| !self.without.servers.contains(id));
        let visitor = group.showing(&Authority::visitor(paths, &self.key)?);
        let mut answers = survey::ask_each(&visitor, &servers, |server| match server.health() {
            Err(error) if survey::distrusts_our_root(&error) => Ok(true),
            Err(error @ (api::Error::Unreachable { .. } | api::Error::Distrusted { .. })) => {
                Err(error)
            }
            _ => Ok(false),
        });
        servers.retain(|id, _| !answers.contains_key(id));
        answers.retain(|_, distrusts| *distrusts);
        ensure!(
            answers.is_empty(),
            "the successor is not yet trusted by {}, so the group was not changed. Copy {} to the \
             credentials_dir of each, restart them one at a time, and run this again. If one is stolen, name it with --without",
            text::servers(&Vec::from_iter(answers.into_keys())),
            paths.admin().join(api::credentials::ROOT_FILE).display()
        );
        Ok(servers.into_keys().collect())
    }

    /// Whichever copy of the folder first made this roll had to retire the root before last.
    fn take_as_retired(&self, paths: &Paths) -> anyhow::Result<()> {
        self.consent.ask(
            "This folder has no record that the last rollover was ended, and cannot end it now. Go on only if \
             this repeats a roll that the group has had, with the same --next. Otherwise this would cut the folder off \
             from servers that have the old root's certificates, so run `wrenfield root retire` first, once they serve.",
        )?;
        let authority = Authority::open(paths.dir())?;
        if let Some(retirement) = authority.retirement() {
            authority.note_retirement(&retirement)?;
        }
        Ok(())
    }

    /// Fails if the group serves nobody for a reason that may pass by itself, since nothing else would then tell it.
    fn awaits_a_restore(&self, paths: &Paths) -> anyhow::Result<bool> {
        let deadline = Instant::now() + COLD_START;
        loop {
            let Ok((seen, statuses)) = self.target.connect(paths).and_then(|mut group| {
                let layout = group.latest_directory()?.layout;
                let statuses = group.statuses(&layout.in_service());
                Ok((Overview::gather(&mut group, paths)?, statuses))
            }) else {
                return Ok(false);
            };
            // The servers' own addresses may all be out of reach from here.
            if statuses.is_empty() && seen.needs_a_restore()
                || Overview::sign_that_needs_a_restore(&statuses).is_some()
            {
                return Ok(true);
            }
            let awaited = match seen.rollback() {
                None => return Ok(false),
                Some(Rollback::Unchecked) => "its archive",
                Some(_) if Instant::now() > deadline => "more of its servers",
                Some(_) => {
                    thread::sleep(Duration::from_millis(200));
                    continue;
                }
            };
            bail!(
                "the group has yet to follow, since it is waiting for {awaited}. Do what `wrenfield status` says, and \
                 then run this again"
            );
        }
    }

    fn tell_group(&self, authority: &mut Authority, paths: &Paths) -> anyhow::Result<u16> {
        let mut group = self.target.connect(paths)?;
        // Every server is asked, since a revocation may not have reached them all.
        let mut survey = self.without.current(authority, &mut group)?;
        let seen = survey.latest();
        // An unsafe recovery would repeat them, but may have yet to.
        if seen.signed.root_number() < authority.root_number() {
            let has_heard_all = self.without.servers.is_empty();
            crate::archiving::recall_credentials(
                &mut group,
                paths,
                seen,
                has_heard_all,
                &self.consent,
            )?;
            survey = self.without.current(authority, &mut group)?;
        }
        let (mut agreed, mut cut_off) = self.check_survey(authority, paths, &group, &survey)?;
        let mut refusals = 0;
        loop {
            // That took seconds, or waited for the operator, and more may have been signed meanwhile.
            survey = self.without.current(authority, &mut group)?;
            let (mut signed, foreign) = authority.sign_again(&survey, self.stolen)?;
            // A thief could go on adding records.
            if foreign != agreed && !self.stolen {
                (agreed, cut_off) = self.check_survey(authority, paths, &group, &survey)?;
                continue;
            }
            let may_drop = self.stolen && refusals == MAX_REFUSALS;
            if may_drop {
                eprintln!(
                    "warning: the old root keeps signing, so the roll drops whatever it signs from now on. Check \
                     `wrenfield credential list` afterwards, and repeat any revocation that has gone"
                );
            }
            let is_guarded = !may_drop && survey.latest().group_version >= GroupVersion::V4;
            let mut surveyed =
                is_guarded.then(|| orders::rollover::surveyed(&*authority, &survey).into());
            // A thief must not be able to stop the roll by signing more than an order can hold.
            if self.stolen && !Order::fits(json_bytes(&(&signed, &surveyed))) {
                eprintln!(
                    "warning: the old root has signed too many records, so the roll keeps only the names that are on record \
                     here. Check `wrenfield credential list` afterwards, and repeat any revocation that has gone"
                );
                let (ours, mut records) = (authority.credentials()?, Vec::from(signed.credentials));
                records.retain(|it| ours.get(&it.value.holder).is_some());
                (signed.credentials, surveyed) = (records.into(), None);
            }
            match self.order(authority, &mut group, &survey, (signed, surveyed), &cut_off) {
                Err(error) if is_outdated(&error) && refusals < MAX_REFUSALS => refusals += 1,
                series => return series,
            }
        }
    }

    fn order(
        &self,
        authority: &mut Authority,
        group: &mut Group,
        survey: &Current,
        (signed, surveyed): (Statements, Option<Box<Statements>>),
        cut_off: &Members,
    ) -> anyhow::Result<u16> {
        // A thief of the last root could sign that note, and must not hold up the roll with it.
        let roots = match self.stolen {
            true => authority.roots(),
            false => (authority.directory().roots()).as_of(&survey.latest().signed.rollovers),
        };
        let next_root = Some(crate::archiving::NextRoot {
            number: authority.root_number(),
            replaces_a_stolen_one: self.stolen,
        });
        crate::archiving::check_is_not_replaced(group, survey.latest(), &roots, next_root)?;
        // Nothing that is signed succeeds until the control group's leader has it. So that server either refuses this
        // order, or will refuse the other.
        if surveyed.is_some()
            && let Some((leader, seen)) = group.confirmed_directory()
            && !self.without.servers.contains(&leader)
            && let Some(member) = seen.layout.members.get(&leader)
        {
            *group = group.preferring(member);
        }
        if let Some(allowed) = signed
            .mandate
            .as_ref()
            .and_then(|it| crate::mandate::describe(&it.value))
        {
            println!("{allowed}");
        }
        let before = survey.latest().signed.published();
        if let Some(left_out) = super::addresses::left_out(before, signed.published()) {
            println!("{left_out}");
        }
        authority.note_credentials(&signed.credentials)?;
        authority.note_prefixes(&signed.prefixes)?;
        let list = signed.address_list().cloned();
        let series = rekey_fresh_at(authority, group, survey, (signed, surveyed), cut_off)?;
        // Not before, since another try may sign other addresses under the same serial.
        authority.note_addresses(list.as_ref())?;
        Ok(series)
    }

    /// Returns the group's records that were not made here, and the servers that those may have cut off.
    fn check_survey(
        &self,
        authority: &Authority,
        paths: &Paths,
        group: &Group,
        survey: &Current,
    ) -> anyhow::Result<(Vec<Credential>, Members)> {
        check_is_the_latest(authority, &survey.statements())?;
        self.check_is_trusted(paths, group, survey.latest())?;
        // Real vehicles would follow a rollover wherever they heard of it.
        ensure!(
            !(Authority::is_rehearsing(paths)? && survey.latest().signed.is_still_a_copy()),
            "it is a rehearsal, or half restored"
        );
        let (_, foreign) = authority.sign_again(survey, self.stolen)?;
        let holders = text::list(foreign.iter().map(|it| &it.holder));
        let mut cut_off = Default::default();
        if self.stolen && !foreign.is_empty() {
            self.consent.ask(&format!(
                "The group has records of {holders} that were not made here, and this takes them for a thief's. If one is \
                 yours, the key that it replaced works again, and the vehicles of an enroller that is not revoked are \
                 refused for good."
            ))?;
            cut_off = authority.plan().members_in_service()?;
            cut_off.retain(|id, _| !survey.has_removed(*id));
        } else if !foreign.is_empty() {
            // Once this root has signed such a record, it cannot be left out.
            let kept = foreign.iter().map(|it| authority.sign(it.clone()));
            let kept = Vec::from_iter(kept).into();
            let mut servers = authority.plan().members_in_service()?;
            servers.extend(survey.latest().layout.in_service());
            servers.retain(|id, _| !survey.has_removed(*id));
            let refused = harm::refused_by(&kept, group, &servers);
            ensure!(
                refused.is_empty(),
                "the group has records of {holders} that were not made here, and they end the keys that {} run with. If \
                 they are yours, restart those with their new keys. If a thief has had the root key, give --stolen",
                text::servers(&refused)
            );
            println!(
                "keeping the group's records of {holders}, which were not made here; `wrenfield credential list` shows \
                 them, so revoke any that are not yours"
            );
        }
        Ok((foreign, cut_off))
    }
}

/// Fails if the group has had the next roll too. It has then retired the root before this one, and the folder notes that.
fn check_is_the_latest(authority: &Authority, seen: &[Statements]) -> anyhow::Result<()> {
    if authority.latest_root_in(seen) <= authority.root_number() {
        return Ok(());
    }
    if let Some(retirement) = authority.retirement() {
        authority.note_retirement(&retirement)?;
    }
    bail!(
        "the group's root has been replaced again since; run this again with the key of the next root"
    )
}

fn is_outdated(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(api::Error::Refused(Refusal::SignedMeanwhile(_)))
    )
}

impl Retire {
    fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut authority = Authority::open(paths.dir())?;
        let (old, retirement) = (authority.predecessor().zip(authority.retirement()))
            .context("this is the group's first root; `wrenfield root roll` comes first")?;
        let credentials =
            Credentials::load(&self.target.credentials(paths))?.distrusting(old.clone());
        ensure!(
            !credentials.revoked().refuses(credentials.holder()),
            "{} is from the old root; replace it first, with `wrenfield credential issue`",
            credentials.identity()
        );
        let mut group = survey::reach(&mut authority, &self.target, paths)?;
        let survey = self.without.current(&authority, &mut group)?;
        let directory = survey.latest();

        authority.note_credentials(&survey.signed(&authority).credentials)?;
        let records = authority.credentials()?;
        let not_replaced = records
            .iter()
            .filter(|it| !it.revoked && it.root < authority.root_number());
        let holders = not_replaced
            .map(|it| it.holder.clone())
            .filter(|it| !matches!(it, Identity::Server(_)));
        // Only a connection shows which certificate a server is really running with.
        let servers = directory.layout.in_service();
        let answers = (group.with_credentials(credentials))
            .at_each(&servers, |it| it.with_timeout(PROBE_TIMEOUT).health());
        let silent = answers
            .iter()
            .filter(|(_, answer)| answer.is_err())
            .map(|(id, _)| Identity::Server(*id));
        let cut_off = Vec::from_iter(silent.chain(holders));
        if !cut_off.is_empty() {
            self.consent.ask(&format!(
                "That could cut off {}. First give each new credentials and restart it, or revoke it.",
                text::list(&cut_off)
            ))?;
        }

        let latest = group.latest_directory()?;
        crate::archiving::check_is_not_replaced(&group, &latest, &authority.roots(), None)?;
        crate::archiving::ask_if_gone_back(&mut group, &self.consent)?;

        // Of two lists that have a vehicle, the one that has counted more replacements has its key.
        let own_list = Some(paths.ledger()).filter(|it| it.exists());
        let (mut ours, mut replacements) = (BTreeMap::new(), BTreeMap::new());
        let mut provisional = HashSet::new();
        for list in self.lists.iter().chain(&own_list) {
            provisional.extend(authority::read_provisional_keys(list)?);
            let counts = authority::read_key_replacements(list)?;
            for vehicle in authority::read_ledger(list)? {
                let (session, count) = (vehicle.session, counts[&vehicle.session]);
                if replacements.get(&session) <= Some(&count) {
                    replacements.insert(session, count);
                    ours.insert(session, vehicle);
                }
            }
        }
        let pinned = ours.len() - pin_keys(&mut group, &ours, &provisional)?.len();
        println!("registered the keys of {}", text::count(pinned, "vehicle"));
        let secret = match rekey_fresh(&mut authority, &mut group, retirement.clone()) {
            // Only a roll can begin another, and that needs this retirement.
            Err(error) if matches!(error.downcast_ref(), Some(authority::Error::NoSeriesLeft)) => {
                group.finish(|server| server.publish(&retirement.credentials))?;
                "but the group secret is NOT new, since this root has begun all its series. Run `wrenfield root roll` now, \
                 which replaces that"
                    .into()
            }
            series => format!("and the group secret is new (series {})", series?),
        };
        authority.note_retirement(&retirement)?;
        println!("retired {old}: its servers and operators are refused, {secret}");
        println!("vehicles that it certified and that are registered still work");
        println!(
            "copy root.pem and revoked.txt from any folder here to those that are kept elsewhere"
        );
        // Only now has a thief lost the means to add more.
        self.end_strangers(&mut group, (&ours, &provisional), &replacements)
            .context("the root is retired, but the vehicles that are not on record may still report; run this again")
    }

    fn end_strangers(
        &self,
        group: &mut Group,
        (ours, provisional): (&BTreeMap<SessionId, Registration>, &HashSet<[u8; 32]>),
        replacements: &BTreeMap<SessionId, u8>,
    ) -> anyhow::Result<()> {
        let taken = pin_keys(group, ours, provisional)?;
        let mut strangers = BTreeMap::new();
        let (layout, mut cursors) = (group.ask(Client::directory)?.layout, vec![None]);
        while let Some(cursor) = cursors.pop() {
            let page = group.ask(|server| {
                server.vehicles(VehiclesQuery {
                    cursor,
                    latest: false,
                    ..Default::default()
                })
            })?;
            // A shard that has been given up lets no vehicle in.
            let next = page.next.into_iter();
            let next = next.filter(|it| !layout.has_given_up(LogId::Shard(it.0.shard)));
            cursors.extend(next.map(Some));
            for vehicle in page.vehicles.into_iter().filter(|it| !it.revoked) {
                let (session, name) = (
                    vehicle.session,
                    vehicle.name.as_ref().map_or("-", |it| it.as_str()),
                );
                let replaced = vehicle.key_replacements.unwrap_or(0);
                if taken.contains(&session) {
                    strangers.insert(
                        session,
                        format!(
                            "{} (session {session}) has a key that is not on record",
                            ours[&session].name
                        ),
                    );
                } else if !ours.contains_key(&session) {
                    strangers.insert(session, format!("{name} (session {session}) is in no list"));
                } else if replacements.get(&session) != Some(&replaced)
                    || replaced >= Summary::MANY_KEY_REPLACEMENTS
                {
                    // Any admin can revoke, so no list has the revocations. But only a replacement can undo one.
                    strangers.insert(session, format!("{name} (session {session}) has had a replacement of its key that is not on record, which may have undone a revocation"));
                }
            }
        }
        if strangers.is_empty() {
            println!("every vehicle in service has the key that is on record");
            return Ok(());
        }
        strangers.values().for_each(|line| println!("{line}"));
        let those = text::count(strangers.len(), "vehicle");
        if !self.stolen {
            println!(
                "No record covers {those}. If the old root was stolen, repeat this with --stolen, and with --vehicles for each enroller's list"
            );
            return Ok(());
        }
        self.consent.ask(&format!(
            "That would revoke {those}, named above. If an enroller enrolled any of them, give its vehicles.csv as --vehicles."
        ))?;
        let mut changes = crate::unconfirmed::Unconfirmed::default();
        for &session in strangers.keys() {
            changes.revoke(group, session)?;
        }
        let next_step =
            "Once that is mended, run `wrenfield confirm` with each of their session ids";
        if let Err(warning) =
            changes.confirm(group, &format!("the revocation of {those}"), next_step)
        {
            eprintln!("warning: {warning}");
        }
        println!(
            "revoked {those}; `wrenfield enroll NAME --replace` brings back any that is yours"
        );
        Ok(())
    }
}

/// Returns the sessions that have another key. They are passed over, or whoever took one could keep the old root in service.
fn pin_keys(
    group: &mut Group,
    vehicles: &BTreeMap<SessionId, Registration>,
    provisional: &HashSet<[u8; 32]>,
) -> anyhow::Result<BTreeSet<SessionId>> {
    let (vehicles, mut taken) = (vehicles.values().cloned().collect(), BTreeSet::new());
    for (vehicle, why) in register_listed(group, vehicles, provisional, Default::default())? {
        match why {
            Refusal::SessionTaken(_) => drop(taken.insert(vehicle.session)),
            why => println!("{} cannot be registered: {why}", vehicle.name),
        }
    }
    Ok(taken)
}

/// Whether the group is under a later root than the folder.
fn is_behind(paths: &Paths, seen: &Statements) -> anyhow::Result<bool> {
    let authority = Authority::open(paths.dir())?;
    Ok(authority.latest_root_in([seen]) > authority.root_number())
}
