//! Each command that uses the root key, from a folder that is current or stale, after each kind of change.
//!
//! Each test is one row: it makes a change, whole or interrupted, and then runs every command from a copy of the folder
//! as it was before the change, and from one as it was after. A command must either do its work, or stop before it changes
//! anything and name a step that then lets it. Either way, all that had been ended stays ended, and nothing else ends.

use std::{collections::BTreeSet, fs, process::Command};

use api::{Health, Identity, PublicDirectory};
use authority::{Authority, ServerPlan};
use directory::{Credential, ServerId};
use rustix::process::Signal;
use wire::ShardId;

use crate::rig::{INITIAL_VOTERS, ManualGroup, Process, signal, wait_for, wait_until};

const LIVE: &str = "wrenfield-group";
const PROVISIONER: &str = "wrenfield-group/credentials/ops.provisioner";
const ROLL: &str = "root roll wrenfield-group/successor/root-1.key --next root-2.key";
/// No row or command ends it.
const WITNESS: u16 = 5;
/// The addresses of a restored group.
const SPARE: [u16; 5] = [51, 52, 53, 54, 55];

/// What an error may tell the operator to do, and how that is done.
const WAYS_ON: [(&str, &str); 4] = [
    ("add --reconcile", "add --reconcile"),
    ("root roll", ROLL),
    ("credential publish", "credential publish"),
    (
        "--reinstate",
        "recover --reinstate --plan wrenfield-group/credentials/ops.provisioner/plan.toml",
    ),
];

/// The cells that stop if the group's root has been replaced since the stale folder was copied.
const NEED_THE_ROOT: [&str; 7] = [
    "stale: rekey",
    "stale: recover",
    "stale: credential issue reader analyst",
    "stale: credential issue server",
    "stale: enroll",
    "stale: enroll bike",
    "stale: add",
];

struct Row {
    group: ManualGroup,
    /// Those whose folders are not in the group's directory.
    others: Vec<Process>,
    next_address: u16,
    /// Each command that had to stop, after the name of its folder.
    stopped: Vec<String>,
}

/// What no command here may change.
#[derive(Debug, PartialEq)]
struct Kept {
    removed: BTreeSet<ServerId>,
    open_shards: Vec<ShardId>,
    blocked_names: usize,
    credentials: Vec<Credential>,
}

impl Row {
    fn begin() -> Self {
        let row = Self {
            group: ManualGroup::init(),
            others: Vec::new(),
            next_address: 6,
            stopped: Vec::new(),
        };
        for line in [
            "bootstrap",
            "credential issue provisioner ops",
            "enroll bike",
            "enroll stolen",
        ] {
            row.group.shell.run(line);
        }
        row.group.send("first", WITNESS, 100).succeeds();
        row.copy_folder(LIVE, "stale");
        row
    }

    /// `stopped` lists the cells in which the command must stop.
    fn check(change: impl FnOnce(&mut Self), stopped: &[&str]) {
        let mut row = Self::begin();
        change(&mut row);
        row.group.shell.run("revoke stolen");
        row.copy_folder(LIVE, "current");
        row.restore_from_each_folder();

        for command in [
            Self::rekey,
            Self::recover,
            Self::replace_a_reader,
            Self::replace_a_servers_key,
            Self::enroll,
            Self::replace_a_vehicles_key,
            Self::add,
            Self::roll,
        ] {
            for folder in ["current", "stale"] {
                row.copy_folder(folder, "here");
                command(&mut row, folder);
            }
        }
        row.assert_has_lost_nothing();
        assert!(row.send(LIVE, "stolen").fails().contains("revoked"));
        // From the stale folder, which has just followed the roll.
        row.lose_three();
        assert_eq!(row.stopped, stopped);
    }

    fn assert_has_lost_nothing(&self) {
        self.group.send("last", WITNESS, 100).succeeds();
        let query = format!("query van --format text --api {}", self.api_address());
        assert_eq!(self.group.shell.run(&query), "first\nlast\n");
    }

    /// From snapshots, onto other addresses, so the group goes on for the other commands.
    fn restore_from_each_folder(&mut self) {
        let (kept, mut ids) = (self.kept(), self.group.running());
        ids.retain(|id| !kept.removed.contains(&ServerId(*id)));
        let signal_all = |it| ids.iter().for_each(|id| signal(self.group.pid(*id), it));
        signal_all(Signal::STOP);
        self.copy(&format!("{LIVE}/servers"), "snapshots");
        signal_all(Signal::CONT);
        let disks = String::from_iter(ids.iter().map(|id| format!(" snapshots/{id}/data")));
        for folder in ["current", "stale"] {
            self.copy_folder(folder, "here");
            fs::create_dir(self.group.shell.path(format!("lake-{folder}"))).unwrap();
            let line = format!(
                "--dir from-{folder} restore --old-dir here --to lake-{folder} --revoked /dev/null --plan {} --yes --disk{disks}",
                self.write_a_spare_plan()
            );
            let mut command = self.group.shell.start(&line, "");
            if !command.wait().success() {
                let error = command.fails();
                assert!(error.contains("root roll"), "it gave no way on: {error}");
                self.group
                    .shell
                    .start(&format!("--dir here {ROLL}"), "")
                    .wait();
                self.group.shell.run(&line);
                self.stopped.push(format!("{folder}: restore"));
            }
            self.assert_is_restored(&format!("from-{folder}"), &kept);
        }
    }

    fn write_a_spare_plan(&self) -> &'static str {
        let site_with_a_server = |id| {
            let [vehicles, peers, api] = self.group.addresses(id);
            format!(
                "[[site]]\nname = 's{id}'\nlocation = [{id}.0, 0.0]\n[[server]]\nsite = 's{id}'\n\
                 listen = {{ vehicles = '{vehicles}', peers = '{peers}', api = '{api}' }}\n"
            )
        };
        let plan = SPARE.map(site_with_a_server).concat();
        fs::write(self.group.shell.path("spare.toml"), plan).unwrap();
        "spare.toml"
    }

    fn assert_is_restored(&self, dir: &str, kept: &Kept) {
        let shell = &self.group.shell;
        let authority = Authority::open(shell.path(dir)).unwrap();
        let (new, old) = (authority.directory(), self.directory());
        assert!(
            old.layout
                .members
                .keys()
                .all(|it| new.layout.removed.contains(it))
        );
        assert!(new.signed.key_id().rank() > old.signed.key_id().rank());
        assert_eq!(Vec::from_iter(new.layout.open_shards()), kept.open_shards);
        assert_eq!(new.blocked_names.count(), kept.blocked_names);
        let file = authority::Paths::new(shell.path(dir)).credential_list();
        let listed: Vec<directory::Signed<Credential>> =
            serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
        for credential in &kept.credentials {
            let is_new = matches!(credential.holder, Identity::Server(_))
                || credential.holder == Identity::Admin("operator".into());
            let is_kept = listed.iter().any(|it| it.value == *credential);
            assert_ne!(is_kept, is_new, "{credential:?}");
        }

        let start = |(id, _)| {
            shell.start(
                &format!("server --config {dir}/servers/{id}/server.toml"),
                "",
            )
        };
        let _servers = Vec::from_iter(new.layout.servers().map(start));
        shell.run(&format!("--dir {dir} bootstrap"));
        self.copy(&format!("{LIVE}/vehicles"), &format!("{dir}/vehicles"));
        let to = &self.group.addresses(SPARE[0])[0];
        let send = |name| {
            shell.start(
                &format!("--dir {dir} send {name} --to {to} --patience 100"),
                "again\n",
            )
        };
        send("van").succeeds();
        assert!(send("stolen").fails().contains("revoked"));
        assert_eq!(
            shell.run(&format!("--dir {dir} query van --format text")),
            "first\nagain\n"
        );
    }

    fn rekey(&mut self, folder: &str) {
        self.begin_a_series(folder, "rekey --fresh");
    }

    fn recover(&mut self, folder: &str) {
        let plans = format!("--plan {PROVISIONER}/plan.toml --plan {LIVE}/authority/plan.toml");
        self.begin_a_series(folder, &format!("recover {plans} --reinstate"));
    }

    fn roll(&mut self, folder: &str) {
        self.begin_a_series(folder, ROLL);
    }

    fn begin_a_series(&mut self, folder: &str, line: &str) {
        let before = self.directory().signed.series();
        self.run(folder, line);
        wait_until("a new series", || self.directory().signed.series() > before);
    }

    fn replace_a_reader(&mut self, folder: &str) {
        self.copy(&format!("{LIVE}/reader"), "old-reader");
        self.run(
            folder,
            &format!("credential issue reader analyst --replace --out {LIVE}/reader"),
        );
        let query = |it| format!("query van --credentials {it} --api {}", self.api_address());
        self.group.shell.run(&query("wrenfield-group/reader"));
        self.group.shell.refuse(&query("old-reader"));
    }

    fn replace_a_servers_key(&mut self, folder: &str) {
        self.wait_until_healthy();
        self.run(
            folder,
            &format!("credential issue server 4 --out {LIVE}/servers/4 --yes"),
        );
        self.group.kill(&[4]);
        self.group.start(&[4]);
        self.wait_until_in_service(4);
    }

    fn enroll(&mut self, folder: &str) {
        self.run(folder, &format!("enroll cab-{folder}"));
        self.assert_is_enrolled(&format!("cab-{folder}"));
    }

    fn replace_a_vehicles_key(&mut self, folder: &str) {
        self.run(folder, "enroll bike --replace");
        self.assert_is_enrolled("bike");
    }

    /// A vehicle takes any handshake key from the one in its credentials on, so that must not be one that has ended.
    fn assert_is_enrolled(&self, name: &str) {
        let file = self
            .group
            .shell
            .path(format!("here/vehicles/{name}/credentials.json"));
        let credentials: wire::Credentials =
            serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
        assert_eq!(
            credentials.handshake_key.id(),
            self.directory().signed.key_id()
        );
        self.send("here", name).succeeds();
    }

    fn add(&mut self, folder: &str) {
        let (address, line) = self.next_add("s2");
        let said = self.run(folder, &line);
        let (_, id) = said.split_once("added server ").unwrap();
        let id = id.split(' ').next().unwrap();
        self.copy(&format!("here/servers/{id}"), &format!("added-{id}"));
        let line = format!("server --config added-{id}/server.toml");
        self.others.push(self.group.shell.start(&line, ""));
        self.wait_until_in_service(address);
    }

    /// It does not wait for the repair, for which too few servers are left.
    fn lose_three(&mut self) {
        let before = self.directory();
        let voters = before.layout.control.target.map(|it| it.0);
        let lost = Vec::from_iter(voters.into_iter().filter(|it| *it != WITNESS).take(3));
        self.group.kill(&lost);
        let left = before.layout.servers().filter(|it| !lost.contains(&it.0.0));
        let left = Vec::from_iter(left.map(|(_, it)| &it.addresses.api));
        wait_until("the rest to agree", || {
            let ask = |it: &&String| self.group.api(WITNESS).at(it).directory().ok();
            let version = Some(self.directory().version);
            left.iter()
                .all(|it| ask(it).map(|it| it.version) == version)
        });
        let ids = Vec::from_iter(lost.iter().map(u16::to_string)).join(" ");
        let mut command = self.start(&format!("unsafe-recover {ids} --yes"));
        wait_until("the loss to be accepted", || {
            assert!(!command.has_ended() || command.wait().success());
            command.stdout().contains("abandoned")
        });
        let lost = BTreeSet::from_iter(lost.into_iter().map(ServerId));
        let removed = &before.layout.removed | &lost;
        wait_until("just those removals", || {
            self.directory().layout.removed == removed
        });
    }

    /// Runs a command from the folder `here`, which is a copy of `folder`.
    fn run(&mut self, folder: &str, line: &str) -> String {
        let (before, kept) = (self.directory(), self.kept());
        let mut command = self.start(line);
        if !command.wait().success() {
            let (error, after) = (command.fails(), self.directory());
            assert_eq!(
                after.signed, before.signed,
                "`{line}` changed the group, and then said {error}"
            );
            assert_eq!(after.layout.members, before.layout.members);
            let way_on = WAYS_ON.iter().find(|(words, _)| error.contains(words));
            let (_, way_on) = way_on.unwrap_or_else(|| panic!("`{line}` gave no way on: {error}"));
            self.start(way_on).succeeds();
            command = self.start(line);
            let name = Vec::from_iter(
                line.split(' ')
                    .take_while(|it| it.chars().all(char::is_alphabetic)),
            );
            self.stopped.push(format!("{folder}: {}", name.join(" ")));
        }
        let said = command.succeeds();
        assert_eq!(self.kept(), kept, "after `{line}` from the {folder} folder");
        let layout = self.directory().layout;
        assert!(
            before
                .layout
                .servers()
                .all(|(id, it)| layout.members.get(&id) == Some(it))
        );
        said
    }

    fn start(&self, line: &str) -> Process {
        let line = format!("--dir here {line} --credentials {LIVE}/admin");
        self.group.shell.start(&line, "")
    }

    fn kept(&self) -> Kept {
        let seen = self.directory();
        let replaced = [
            Identity::Server(ServerId(4)),
            Identity::Reader("analyst".into()),
        ];
        let credentials = seen.signed.credentials.iter();
        Kept {
            open_shards: seen.layout.open_shards().collect(),
            removed: seen.layout.removed.clone(),
            blocked_names: seen.blocked_names.count(),
            credentials: credentials
                .filter(|it| !replaced.contains(&it.holder))
                .cloned()
                .collect(),
        }
    }

    fn directory(&self) -> PublicDirectory {
        wait_for("a directory", || self.group.api(WITNESS).directory().ok())
    }

    fn api_address(&self) -> String {
        self.group.addresses(WITNESS)[2].clone()
    }

    fn wait_until_healthy(&self) {
        self.group
            .shell
            .run(&format!("status --wait --api {}", self.api_address()));
    }

    fn wait_until_in_service(&self, address: u16) {
        wait_until("a server to be in service", || {
            self.group
                .api(address)
                .health()
                .is_ok_and(|it| it == Health::Healthy)
        });
    }

    fn send(&self, dir: &str, name: &str) -> Process {
        let to = &self.group.addresses(WITNESS)[0];
        let line = format!("--dir {dir} send {name} --to {to} --patience 100");
        self.group.shell.start(&line, "hello\n")
    }

    fn next_add(&mut self, site: &str) -> (u16, String) {
        self.next_address += 1;
        let listen = self.group.addresses(self.next_address - 1).join(",");
        (
            self.next_address - 1,
            format!("add --site {site} --listen {listen}"),
        )
    }

    /// Runs a command on a machine without the root key.
    fn run_away(&self, line: &str) {
        let flags = format!("--credentials {LIVE}/admin --api {}", self.api_address());
        self.group.shell.run(&format!("--dir ops {line} {flags}"));
    }

    fn provision(&mut self, site: &str) {
        let (id, line) = self.next_add(site);
        self.run_away(&format!("{line} --provisioner {PROVISIONER}"));
        self.copy(
            &format!("ops/servers/{id}"),
            &format!("{LIVE}/servers/{id}"),
        );
        self.group.start(&[id]);
        self.wait_until_in_service(id);
    }

    fn authority(&self) -> Authority {
        Authority::open(self.group.paths.dir()).unwrap()
    }

    /// All that the guide says to back up.
    fn copy_folder(&self, from: &str, to: &str) {
        fs::remove_dir_all(self.group.shell.path(to)).ok();
        fs::create_dir(self.group.shell.path(to)).unwrap();
        self.copy(&format!("{from}/authority"), &format!("{to}/authority"));
    }

    fn copy(&self, from: &str, to: &str) {
        let paths = [from, to].map(|it| self.group.shell.path(it));
        fs::remove_dir_all(&paths[1]).ok();
        assert!(
            Command::new("cp")
                .arg("-a")
                .args(paths)
                .status()
                .unwrap()
                .success()
        );
    }
}

#[test]
fn after_a_provisioner_has_added_a_site_and_shards_have_split() {
    let change = |row: &mut Row| {
        row.provision("paris --location 2,1");
        row.group.shell.run("add --resume 6");
        row.run_away("split 0");
    };
    Row::check(change, &[]);
}

/// It goes on running, and it is the first that any folder lists.
#[test]
fn after_an_admin_has_removed_a_stolen_server() {
    let change = |row: &mut Row| {
        row.provision("s1");
        row.run_away("remove 1 --now --yes");
    };
    Row::check(change, &[]);
}

#[test]
fn after_keys_have_been_issued_replaced_and_ended() {
    let change = |row: &mut Row| {
        for line in [
            "credential issue enroller factory",
            "credential issue admin leaked",
            "credential revoke leaked",
            "credential issue reader analyst --replace --out wrenfield-group/reader",
            "enroll bike --replace",
            "revoke rogue --unregistered",
            "rekey --fresh",
            "recover",
        ] {
            row.group.shell.run(line);
        }
    };
    Row::check(change, &[]);
}

#[test]
fn after_an_unsafe_recovery() {
    let change = |row: &mut Row| {
        ["s1", "s2", "s3"]
            .into_iter()
            .for_each(|site| row.provision(site));
        row.group.kill(&[1, 2, 3]);
        row.group.shell.run("unsafe-recover 1 2 3 --yes");
    };
    Row::check(change, &[]);
}

#[test]
fn after_the_root_has_been_replaced_and_retired() {
    let change = |row: &mut Row| {
        row.group.shell.run(ROLL);
        row.copy_folder(LIVE, "here");
        for line in [
            "credential issue admin operator --replace --out wrenfield-group/admin",
            "credential issue reader analyst --replace --out wrenfield-group/reader",
            "credential revoke ops",
        ] {
            row.group.shell.run(line);
        }
        for id in 1..=5 {
            row.group
                .shell
                .run(&format!("credential issue server {id} --yes"));
            row.group.kill(&[id]);
            row.group.start(&[id]);
            row.wait_until_in_service(id);
        }
        row.start("root retire").succeeds();
    };
    Row::check(change, &[&["stale: restore"], &NEED_THE_ROOT[..]].concat());
}

#[test]
fn after_a_roll_that_never_reached_the_group() {
    let change = |row: &mut Row| {
        let [key, next] = ["wrenfield-group/successor/root-1.key", "root-2.key"]
            .map(|it| row.group.shell.path(it));
        Authority::roll(row.group.paths.dir(), &key, Some(&next)).unwrap();
    };
    // The first to stop finishes the roll, and the stale folder then has to follow it each time.
    Row::check(change, &[&["current: rekey"], &NEED_THE_ROOT[..]].concat());
}

#[test]
fn after_an_add_a_rekey_and_a_new_key_that_never_reached_the_group() {
    let change = |row: &mut Row| {
        let [vehicles, peers, api] = row.group.addresses(99).map(|it| it.parse().unwrap());
        let (mut authority, listen) = (
            row.authority(),
            daemon::Listen {
                vehicles,
                peers,
                api,
            },
        );
        authority
            .servers()
            .provision(ServerPlan::new("s3", listen), None)
            .unwrap();
        authority
            .unsurveyed_series(row.directory().signed.key_id())
            .unwrap();
        let reader = Identity::Reader("analyst".into());
        authority
            .issue(reader, &row.group.shell.path("unused"))
            .unwrap();
        // It gives out the same id.
        row.provision("s1");
    };
    let stopped = [
        "current: recover",
        "current: credential issue server",
        "current: add",
    ];
    Row::check(change, &stopped);
}

#[test]
fn after_a_recover_that_reached_one_server() {
    let change = |row: &mut Row| {
        row.run_away("split 0");
        let (authority, signed) = (row.authority(), row.directory().signed);
        let replicas = |id| (ServerId(id), row.group.api(id).replicas().unwrap().replicas);
        let rounds = [(); 2].map(|()| INITIAL_VOTERS.map(replicas).into());
        let secret = authority
            .as_a_cure(authority.unsurveyed_series(signed.key_id()).unwrap())
            .unwrap();
        let mut layout = authority.directory().layout.clone();
        let recovery = layout.place_as_found(rounds.each_ref(), &signed, secret.series());
        let recover = api::Recover {
            mandate: None,
            reinstated: None,
            surveyed: None,
            secret,
            recovery: authority.sign(recovery),
            layout,
            blocked_names: Default::default(),
            archive: None,
        };
        let _begun = wait_for("it to begin", || row.group.api(2).recover(&recover).ok());
    };
    Row::check(change, &[]);
}
