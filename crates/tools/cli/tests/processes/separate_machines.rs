//! `init`, `server` and `router` run a group from nothing but each machine's own files and flags.

use std::{fs, net::Ipv4Addr};

use crate::rig::{Process, Shell, Subnet, assert_mentions};

/// Five servers in three sites. Each machine is a loopback address, so all can use the same ports.
struct Deployment {
    subnet: Subnet,
    operator: Shell,
}

impl Deployment {
    fn plan(behind_router: bool) -> Self {
        let deployment = Self {
            subnet: Subnet::claim(),
            operator: Shell::new(),
        };
        let mut plan = String::new();
        if behind_router {
            let ip = deployment.machine(100);
            plan += &format!("[router]\nlisten = '{ip}:17100'\ncontrol = '{ip}:17103'\n");
        }
        for (x, site) in ["a", "b", "c"].iter().enumerate() {
            plan += &format!("[[site]]\nname = '{site}'\nlocation = [{x}, 0]\n");
        }
        for (id, site) in (1..).zip(["a", "a", "b", "b", "c"]) {
            let ip = deployment.machine(id);
            plan += &format!("[[server]]\nsite = '{site}'\ndial_from = '{ip}'\n");
            plan += &format!(
                "listen = {{ vehicles = '{ip}:17100', peers = '{ip}:17101', api = '{ip}:17102' }}\n"
            );
        }
        fs::write(deployment.operator.path("plan.toml"), plan).unwrap();
        deployment.operator.run("init plan.toml");
        deployment
    }

    fn machine(&self, host: u32) -> Ipv4Addr {
        self.subnet.host(host)
    }

    /// A machine that has been given one file or folder of the operator's, as `given`.
    fn machine_with(&self, part: &str) -> Shell {
        let machine = Shell::new();
        fs::rename(
            self.operator.path("wrenfield-group").join(part),
            machine.path("given"),
        )
        .unwrap();
        machine
    }

    fn start(&self, part: &str, line: &str) -> (Process, Shell) {
        let machine = self.machine_with(part);
        (machine.start(line, ""), machine)
    }

    fn start_servers(&self) -> Vec<(Process, Shell)> {
        let start = |id| {
            self.start(
                &format!("servers/{id}"),
                "server --config given/server.toml --data-dir disk",
            )
        };
        let servers = (1..=5).map(start).collect();
        self.operator.run("bootstrap");
        servers
    }

    /// Sends from a vehicle's own machine to each of `hosts`, and reads back from an analyst's.
    fn assert_reports_flow(&self, hosts: &[u32]) {
        let enrolled = self.operator.run("enroll van --home b");
        let session = enrolled
            .split([' ', ','])
            .find(|word| word.len() == 16)
            .unwrap();
        let (van, analyst) = (
            self.machine_with("vehicles/van/credentials.json"),
            self.machine_with("reader"),
        );

        let mut sent = String::new();
        for &host in hosts {
            let (line, to) = (format!("by way of {host}\n"), self.machine(host));
            van.start(
                &format!("send --credentials given --to {to}:17100 --patience 100"),
                &line,
            )
            .succeeds();
            sent += &line;
        }
        let reach = format!("--credentials given --api {}:17102", self.machine(5));
        assert_eq!(analyst.run(&format!("query {session} {reach}")), sent);
        assert_mentions(
            &analyst.run(&format!("status {reach}")),
            &["5 of 5 servers up in 3 sites"],
        );
    }
}

#[test]
fn a_group_runs_behind_a_router_from_configuration_files() {
    let deployment = Deployment::plan(true);
    let _servers = deployment.start_servers();
    let _router = deployment.start("router.toml", "router --config given");

    deployment.assert_reports_flow(&[100]);
    Shell::new().run(&format!("flap --router {}:17103", deployment.machine(100)));
}

#[test]
fn a_group_with_no_router_answers_vehicles_at_every_server() {
    let deployment = Deployment::plan(false);
    let _servers = deployment.start_servers();

    deployment.assert_reports_flow(&[1, 2, 3, 4, 5]);
}
