//! `recover`: undoing whatever a stolen server has written in the directory.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, bail, ensure};
use authority::{Authority, Paths, Plan};
use directory::{Region, ServerId};
use orders::{
    RollCall,
    recovery::{Findings, KeepArchive, Order, Wishes},
};
use wire::ShardId;

use crate::{
    archiving::{self, Backups},
    consent::Consent,
    group::{Group, Target, find_server},
    survey, text,
};

/// Rebuild the group's directory after a stolen server has written to it. This needs the root key
///
/// It is for when `remove --now` or `rekey --fresh` fails, or `status` shows servers, addresses or removals that
/// are not yours. It takes the servers from the records beside the root key and from their own answers, and each log's
/// place from its own replicas. It is also a `rekey --fresh`. Retention and the quota go back to their defaults, and drains stop.
/// The archive is paused.
#[derive(clap::Args)]
pub struct Recover {
    /// The ids or names of stolen servers that have not been removed from here yet
    #[arg(value_name = "STOLEN")]
    stolen: Vec<String>,
    /// Take back these servers, which the thief removed. With no ids, leave every removal as it is
    #[arg(long, value_name = "ID,...", value_parser = survey::server_ids, num_args = 0..=1, default_missing_value = "")]
    reinstate: Option<BTreeSet<ServerId>>,
    /// A provisioner's plan.toml, for servers that it added. It may be repeated
    #[arg(long, value_name = "FILE")]
    plan: Vec<PathBuf>,
    /// If a plan is lost: the code that this printed under its servers' sites and addresses, once you have checked them
    #[arg(long, value_name = "CODE")]
    vouch: Option<String>,
    /// Replace these children even though some server holds a part of their logs. This may lose acknowledged reports
    #[arg(long, value_name = "SHARD,...", value_delimiter = ',')]
    abandon: Vec<u64>,
    /// Forget the names that `revoke --unregistered` has blocked, if the thief has added to them
    // It undoes a thief's blocking of names. The gain was not measured. Off by default, since it also forgets the names
    // that you blocked. Turn it on when the thief has blocked some, and then block yours again. See
    // journal/bug-032-recover-forgot-settings.md.
    #[arg(long)]
    unblock_names: bool,
    /// The archive's store, if an unsafe recovery must follow and the group names none, or a thief's. Repeat it for each region, since any other store is forgotten
    #[arg(long, value_name = "[REGION=]URL", value_parser = archiving::parse_store)]
    archive: Vec<(Region, String)>,
    /// Forget the archive though a shard may be waiting to read it. This is only for a group whose every store is a thief's
    // It ends a wait for a thief's store. The gain was not measured. Off by default, since a shard then goes on without
    // its backup. Turn it on when the group has no store of its own. See
    // journal/bug-207-recover-opened-a-group-that-had-gone-back.md.
    #[arg(long, conflicts_with = "archive")]
    forget_archive: bool,
    /// Drop any server that is added while this runs. This is only for when a thief keeps adding some
    // It keeps a thief from holding the recovery off. The gain was not measured. Off by default, since it also drops a
    // server that another operator adds. Turn it on when each run is refused for a server that is not yours. See
    // journal/bug-1982-recover-drops-a-server-added-meanwhile.md.
    #[arg(long)]
    despite_additions: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Recover {
    fn wishes(&self, authority: &Authority) -> anyhow::Result<Wishes> {
        // A thief may have chosen the name of any server that was not described here.
        let mut named = authority.plan().members()?;
        named.retain(|id, _| authority.plan().is_first_hand(*id));
        let find = |it: &String| {
            let by_id =
                "a thief can rename servers, so give each one's id, which is in its configuration";
            it.parse()
                .map(ServerId)
                .or_else(|_| find_server(&named, it).context(by_id))
        };
        let plans = self.plan.iter().map(|file| Ok(Plan::load(file)?.roster()?));
        Ok(Wishes {
            stolen: self.stolen.iter().map(find).collect::<Result<_, _>>()?,
            reinstate: self.reinstate.clone(),
            plans: plans.collect::<anyhow::Result<_>>()?,
            vouch: self.vouch.clone(),
            abandon: self.abandon.iter().copied().map(ShardId).collect(),
            unblock_names: self.unblock_names,
            despite_additions: self.despite_additions,
        })
    }

    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut authority = Authority::open(paths.dir())?;
        let wishes = self.wishes(&authority)?;
        self.target.check_is_own_admin(paths)?;
        let ask = |harm: Option<String>| harm.map_or(Ok(()), |it| self.consent.ask(&it));
        ask(wishes.harm(&authority, &self.target.connect(paths)?)?)?;
        survey::reinstate(&mut authority, &wishes.reinstated(), &self.consent)?;
        // First, so that nothing below listens to a thief.
        for &id in &wishes.stolen {
            authority.servers().retire(id)?;
        }
        let ended = authority.plan().retired().chain(wishes.stolen.clone());
        let mut group = self.target.connect(paths)?.refusing_servers(ended);
        // This takes seconds, so it comes before the answers that must be fresh.
        let roll = RollCall::take(&authority, &mut group, &wishes)?;
        crate::archiving::check_is_not_replaced(&group, roll.latest(), &authority.roots(), None)?;
        let looked_under = roll.latest().archive.clone();
        let may_be_awaited = self.look_for_waits(&group, &roll)?;

        let plan = Findings::take(&authority, &mut group, &wishes)?.plan()?;
        ask(plan.harm())?;
        let (roll, latest) = (plan.roll(), plan.roll().latest());
        // The servers that know of the archive may have been silent during the look.
        let is_awaited = latest.archive.is_some()
            && !self.forget_archive
            && (may_be_awaited || latest.archive != looked_under);
        let keep = match is_awaited || !self.archive.is_empty() {
            true => KeepArchive::Yes,
            false if self.forget_archive => KeepArchive::No,
            false => KeepArchive::IfOursOrNeeded,
        };
        // The new layout is this one with fewer servers.
        let mut bytes = api::sizes::json_bytes(&(&latest.layout, &latest.blocked_names));
        bytes += bytes / 8;
        let kept = latest.layout.in_service();
        crate::order_size::Order::Recover.check_size(bytes, &group, &kept)?;
        let secret = authority.curing_series(plan.signed())?;
        let series = secret.series();
        let Order {
            body: mut recover,
            replaced,
            stopped,
            waiting,
        } = plan.sign(&authority, secret, keep);

        // A left-out server may yet come back, so its id must not be given to another.
        authority.servers().reconcile(&recover.layout)?;
        authority.servers().spend(roll.silent.iter().copied())?;
        if !roll.removed_elsewhere.is_empty() {
            println!(
                "servers {} stay removed; if a thief did that, run this again with --reinstate",
                text::list(&roll.removed_elsewhere)
            );
        }
        for id in &roll.silent {
            println!(
                "leaving out server {id}, which is not on record here and does not answer; if it is yours, its \
                 provisioner's `add --resume {id}` takes it back"
            );
        }
        let servers = recover.layout.in_service();
        let mut group = group.of(&servers);
        let (layout, kept) = (&recover.layout, recover.archive);
        recover.archive =
            archiving::with_former_stores(&group, layout, kept, &self.archive, &self.consent)?;
        if latest.mandate.is_some() && !self.archive.is_empty() {
            recover.mandate = crate::mandate::amended(&authority, plan.signed(), |it| {
                it.stores.extend(self.archive.clone())
            });
        }
        plan.check_none_was_added(&group)?;
        for (id, answer) in group.at_each(&servers, |server| server.recover(&recover)) {
            let _begun =
                answer.with_context(|| format!("server {id} has not recovered; run this again"))?;
        }
        println!(
            "rebuilt the directory at servers {}",
            text::list(servers.keys())
        );
        report_settings(latest, &recover);
        ensure!(
            stopped.is_empty(),
            "too few servers are left for {}, so the recovery cannot end. Stop the servers that were removed, and run \
             `wrenfield unsafe-recover`, which ends it. If some were removed by mistake, run this again with --reinstate",
            text::logs(&stopped)
        );
        if is_awaited {
            println!(
                "a shard may be waiting to read its backup; if this does not end, see `wrenfield status`"
            );
        }
        group.finish(|server| server.recover(&recover))?;
        authority.adopt_handshake_key(*recover.secret.handshake_key())?;
        println!(
            "recovered: the group secret and every seed are new (series {series}), and vehicles are handshaking again"
        );
        if !replaced.is_empty() {
            println!(
                "replaced {}, to which a parent had closed, but which too few servers hold ever to open",
                text::logs(&replaced)
            );
        }
        for child in waiting {
            println!(
                "shard {child} is on too few servers to open, and the others may have acknowledged reports before they \
                 lost it. If their disks are gone, run `wrenfield unsafe-recover`; if a thief had it deleted, \
                 `wrenfield recover --abandon {child}`"
            );
        }
        crate::archiving::advise_new_credentials();
        Ok(())
    }

    /// Whether a shard may be waiting for its backup. It fails if the group needs a restore, unless the operator has
    /// said which stores are theirs, since a thief could show any of the signs.
    fn look_for_waits(&self, group: &Group, roll: &RollCall) -> anyhow::Result<bool> {
        let is_settled = self.forget_archive || !self.archive.is_empty();
        let archive = roll.latest().archive.as_ref();
        match Backups::look(group, &roll.layout.in_service(), archive, !is_settled) {
            Backups::NotAwaited => Ok(false),
            Backups::MayBeAwaited => Ok(!is_settled),
            sign @ (Backups::Shut | Backups::MayBeOnCopies | Backups::MayBeOnSnapshots) => {
                sign.ask_before_a_cure(&self.consent).map(|()| !is_settled)
            }
            sign if is_settled => sign.ask_before_a_cure(&self.consent).map(|()| false),
            Backups::Later => bail!(
                "the archive has later backups than the servers' disks, so to recover now would undo revocations and \
                 erasures. The group was not changed; stop it, and run `wrenfield restore --disk`. If `wrenfield archive` \
                 shows a thief's store, repeat this with --archive and yours, or with --forget-archive if you have none"
            ),
            Backups::OnCopies => bail!(
                "the servers have been started on copies of their data directories, so a recovery could not end. The \
                 group was not changed; stop it, and run `wrenfield restore --disk`. If a thief has made it seem so, repeat \
                 this with --archive and your store, or with --forget-archive if you have none"
            ),
        }
    }
}

/// Says what has become of the settings in `latest`. No later run can, so this must not wait for the recovery to end.
fn report_settings(latest: &api::PublicDirectory, recover: &api::Recover) {
    if !latest.autosplit.enabled {
        println!("`autosplit` is still off");
    } else if latest.autosplit != latest.autosplit.at_most_usual() {
        println!("`autosplit` was set to split sooner than it usually does, and no longer is");
    }
    if recover.blocked_names.count() > 0 {
        let names = text::count(recover.blocked_names.count(), "name");
        println!(
            "sites that are added later will still refuse {names} that `revoke --unregistered` has blocked"
        );
    }
    if latest.retention.is_some() {
        println!("retention is now off; `wrenfield retain` sets it again");
    }
    let describe = |it| {
        archiving::describe(it, &latest.layout)
            .escape_debug()
            .to_string()
    };
    match (&recover.archive, &latest.archive) {
        (Some(kept), _) => println!(
            "the archive is {}, and each store is paused until you give it to `wrenfield archive set`; if that is not yours, run this \
                 again with --archive, or with --forget-archive if you have none, before any unsafe recovery",
            describe(kept)
        ),
        (None, Some(archive)) => println!(
            "the archive was {}, and is forgotten; if that is yours, run `wrenfield archive set`",
            describe(archive)
        ),
        (None, None) => {}
    }
    println!("repeat any `quota` or unfinished `drain`, and watch `wrenfield status` for repair");
}
