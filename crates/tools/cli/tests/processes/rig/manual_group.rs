//! One server in each of five sites, started and stopped by hand, and a vehicle called "van".

use std::{collections::BTreeMap, fs, process::Command};

use api::Health;
use authority::Paths;
use directory::ServerId;
use serde_json::Value;

use super::{BINARY, Process, Shell, Subnet, wait_for, wait_until};

pub const INITIAL_VOTERS: [u16; 5] = [1, 2, 3, 4, 5];

pub struct ManualGroup {
    servers: BTreeMap<u16, Process>,
    subnet: Subnet,
    pub paths: Paths,
    pub shell: Shell,
}

impl ManualGroup {
    pub fn init() -> Self {
        let shell = Shell::new();
        let paths = Paths::new(shell.path("wrenfield-group"));
        let mut group = Self {
            servers: BTreeMap::new(),
            subnet: Subnet::claim(),
            paths,
            shell,
        };
        let site = |id| format!("[[site]]\nname = 's{id}'\nlocation = [{id}, 0]\n");
        let server = |id| {
            let [vehicles, peers, api] = group.addresses(id);
            format!(
                "[[server]]\nsite = 's{id}'\nlisten = {{ vehicles = '{vehicles}', peers = '{peers}', api = '{api}' }}\n"
            )
        };
        fs::write(
            group.shell.path("plan.toml"),
            INITIAL_VOTERS.map(site).concat() + &INITIAL_VOTERS.map(server).concat(),
        )
        .unwrap();
        group.shell.run("init plan.toml");
        group.shell.run("enroll van");
        group.start(&INITIAL_VOTERS);
        group
    }

    /// Adds servers 6 to 10, and drains the rest.
    pub fn move_off_the_initial_voters(&mut self) {
        for id in 6..=10 {
            self.shell.run(&format!(
                "add --site s{} --listen {}",
                id - 5,
                self.addresses(id).join(",")
            ));
            self.start(&[id]);
        }
        INITIAL_VOTERS
            .into_iter()
            .for_each(|id| drop(self.shell.run(&format!("drain {id}"))));
    }

    pub fn addresses(&self, id: u16) -> [String; 3] {
        [17100, 17101, 17102].map(|port| format!("{}:{port}", self.subnet.host(id.into())))
    }

    pub fn api(&self, id: u16) -> api::Client {
        api::Client::new(
            &api::Credentials::load(&self.paths.admin()).unwrap(),
            &self.addresses(id)[2],
        )
    }

    pub fn start(&mut self, ids: &[u16]) {
        for &id in ids {
            let line = format!("server --config wrenfield-group/servers/{id}/server.toml");
            self.servers.insert(id, self.shell.start(&line, ""));
        }
        ids.iter()
            .for_each(|&id| wait_until("a server to answer", || self.api(id).health().is_ok()));
    }

    /// Restarts a server with dials on its disk and its clock.
    pub fn restart_with_dials(&mut self, id: u16) -> drill::Dials {
        let (folder, mut command) = (self.shell.path(format!("dials-{id}")), Command::new(BINARY));
        fs::create_dir(&folder).unwrap();
        let dials = drill::Dials::create(&folder).unwrap();
        dials.attach(&mut command);
        self.kill(&[id]);
        let line = format!("server --config wrenfield-group/servers/{id}/server.toml");
        self.servers
            .insert(id, self.shell.start_with(command, &line, ""));
        wait_until("it to be healthy", || {
            self.api(id).health().is_ok_and(|it| it == Health::Healthy)
        });
        dials
    }

    pub fn wait_until_out_of_service(&self, id: u16, reason: &str) {
        wait_until(reason, || {
            self.api(id)
                .health()
                .is_err_and(|why| why.to_string().contains(reason))
        });
    }

    pub fn running(&self) -> Vec<u16> {
        self.servers.keys().copied().collect()
    }

    pub fn pid(&self, id: u16) -> u32 {
        self.servers[&id].pid()
    }

    pub fn kill(&mut self, ids: &[u16]) {
        self.servers.retain(|id, _| !ids.contains(id));
    }

    pub fn restart_empty(&mut self, ids: &[u16]) {
        self.kill(ids);
        ids.iter()
            .for_each(|&id| fs::remove_dir_all(self.paths.data_dir(ServerId(id))).unwrap());
        self.start(ids);
    }

    pub fn send(&self, report: &str, through: u16, patience_s: u32) -> Process {
        let to = &self.addresses(through)[0];
        self.shell.start(
            &format!("send van --to {to} --patience {patience_s}"),
            &format!("{report}\n"),
        )
    }

    /// The report stays in the vehicle's outbox.
    pub fn assert_acknowledges_nothing(&self, report: &str) {
        assert!(!self.send(report, 1, 4).wait().success());
    }

    pub fn wait_for_advice(&self, words: &str) {
        wait_for(words, || {
            let status: Value = serde_json::from_str(&self.shell.run("status --json")).unwrap();
            status["advice"].to_string().contains(words).then_some(())
        });
    }
}
