//! A group is founded once, and servers that its logs have left behind change nothing when they return.

use std::{collections::BTreeMap, fs, net::Ipv4Addr};

use authority::{Authority, Paths};
use directory::ServerId;
use serde_json::Value;

use crate::rig::{Process, Shell, assert_mentions, wait_for, wait_until};

const FOUNDERS: [u16; 5] = [1, 2, 3, 4, 5];

/// One server in each of five sites, started and stopped by hand.
struct Group {
    servers: BTreeMap<u16, Process>,
    network: u32,
    paths: Paths,
    shell: Shell,
}

impl Group {
    fn init() -> Self {
        let (network, shell) = (rand::random_range(0x7f40_0000..0x7f80_0000) & !0xff, Shell::new());
        let paths = Paths::new(shell.path("wrenfield-group"));
        let mut group = Self { servers: BTreeMap::new(), network, paths, shell };
        let site = |id| format!("[[site]]\nname = 's{id}'\nlocation = [{id}, 0]\n");
        let server = |id| {
            let [vehicles, peers, api] = group.addresses(id);
            format!(
                "[[server]]\nsite = 's{id}'\nlisten = {{ vehicles = '{vehicles}', peers = '{peers}', api = '{api}' }}\n"
            )
        };
        fs::write(
            group.shell.path("plan.toml"),
            FOUNDERS.map(site).concat() + &FOUNDERS.map(server).concat(),
        )
        .unwrap();
        group.shell.run("init plan.toml");
        group.shell.run("enroll van");
        group.start(&FOUNDERS);
        group
    }

    /// Servers 6 to 10 hold everything, including one report. The founders are drained.
    fn moved() -> Self {
        let mut group = Self::init();
        group.shell.run("bootstrap");
        group.send("before", 1, 100).succeeds();
        for id in 6..=10 {
            group.shell.run(&format!("add --site s{} --listen {}", id - 5, group.addresses(id).join(",")));
            group.start(&[id]);
        }
        FOUNDERS.into_iter().for_each(|id| drop(group.shell.run(&format!("drain {id}"))));
        group
    }

    fn addresses(&self, id: u16) -> [String; 3] {
        [17100, 17101, 17102]
            .map(|port| format!("{}:{port}", Ipv4Addr::from_bits(self.network + u32::from(id))))
    }

    fn api(&self, id: u16) -> api::Client {
        api::Client::new(&api::Credentials::load(&self.paths.admin()).unwrap(), &self.addresses(id)[2])
    }

    fn start(&mut self, ids: &[u16]) {
        for &id in ids {
            let line = format!("server --config wrenfield-group/servers/{id}/server.toml");
            self.servers.insert(id, self.shell.start(&line, ""));
        }
        ids.iter().for_each(|&id| wait_until("a server to answer", || self.api(id).health().is_ok()));
    }

    fn kill(&mut self, ids: &[u16]) {
        self.servers.retain(|id, _| !ids.contains(id));
    }

    fn restart_empty(&mut self, ids: &[u16]) {
        self.kill(ids);
        ids.iter().for_each(|&id| fs::remove_dir_all(self.paths.data_dir(ServerId(id))).unwrap());
        self.start(ids);
    }

    fn send(&self, report: &str, through: u16, patience_s: u32) -> Process {
        let to = &self.addresses(through)[0];
        self.shell.start(&format!("send van --to {to} --patience {patience_s}"), &format!("{report}\n"))
    }

    /// The report stays in the vehicle's outbox.
    fn assert_acknowledges_nothing(&self, report: &str) {
        assert!(!self.send(report, 1, 4).wait().success());
    }

    /// What the first half of `bootstrap` does.
    fn begin_bootstrap(&self) -> BTreeMap<ServerId, api::Founders> {
        let founders = BTreeMap::from(FOUNDERS.map(|id| (ServerId(id), self.api(id).founders().unwrap())));
        Authority::open(self.paths.dir()).unwrap().begin_bootstrap(founders.clone()).unwrap();
        founders
    }

    fn wait_for_advice(&self, words: &str) {
        wait_for(words, || {
            let status: Value = serde_json::from_str(&self.shell.run("status --json")).unwrap();
            status["advice"].to_string().contains(words).then_some(())
        });
    }
}

#[test]
fn a_new_group_waits_for_bootstrap_which_works_only_once() {
    let mut group = Group::init();
    group.wait_for_advice("wrenfield bootstrap");
    group.assert_acknowledges_nothing("first");
    let record = group.paths.dir().join("authority/bootstrap.json");
    let old_record = fs::read(&record).unwrap();

    group.kill(&[5]);
    assert_mentions(&group.shell.refuse("bootstrap --timeout 0.2"), &["waiting for servers 5"]);
    group.start(&[5]);
    group.shell.run("bootstrap");
    group.send("second", 1, 100).succeeds();
    assert_eq!(group.shell.run("query van"), "first\nsecond\n");

    // From an old copy of the authority's folder, it is the servers that refuse.
    let new_record = fs::read(&record).unwrap();
    fs::write(&record, old_record).unwrap();
    assert_mentions(&group.shell.refuse("bootstrap"), &["has run before"]);
    fs::write(&record, new_record).unwrap();

    group.restart_empty(&FOUNDERS);
    assert_mentions(&group.shell.refuse("bootstrap"), &["has run before"]);
    group.assert_acknowledges_nothing("third");
}

#[test]
fn an_interrupted_bootstrap_is_finished_by_a_repeat_even_if_the_first_founder_has_restarted() {
    let mut group = Group::init();
    let founders = group.begin_bootstrap();
    let _ = group.api(2).bootstrap(&founders[&ServerId(2)]).unwrap();
    group.restart_empty(&[1]);

    group.shell.run("bootstrap");
    group.send("first", 1, 100).succeeds();
    group.wait_for_advice("[]");
}

#[test]
fn repeating_an_interrupted_bootstrap_does_not_found_disks_that_have_been_wiped_since() {
    let mut group = Group::init();
    for (id, founders) in group.begin_bootstrap() {
        let _ = group.api(id.0).bootstrap(&founders).unwrap();
    }
    group.send("first", 1, 100).succeeds();
    group.restart_empty(&FOUNDERS);

    assert_mentions(&group.shell.refuse("bootstrap"), &["may have run before"]);
    group.assert_acknowledges_nothing("second");
}

#[test]
fn founders_that_return_empty_and_out_of_touch_do_not_found_a_second_group() {
    let (mut group, holders) = (Group::moved(), [6, 7, 8, 9, 10]);
    group.kill(&holders);
    group.restart_empty(&FOUNDERS);
    group.assert_acknowledges_nothing("meanwhile");

    group.start(&holders);
    group.send("after", 6, 100).succeeds();
    assert_eq!(group.shell.run("query van --server 6"), "before\nmeanwhile\nafter\n");
}

#[test]
fn three_empty_disks_stop_a_shard_and_status_says_why() {
    let mut group = Group::init();
    group.shell.run("bootstrap");
    group.wait_for_advice("[]");
    group.kill(&[1, 2]);
    group.send("only on the other three", 3, 100).succeeds();
    group.restart_empty(&[3, 4, 5]);
    group.start(&[1, 2]);

    group.wait_for_advice("the empty disks of 3, 4 and 5");
    group.assert_acknowledges_nothing("next");
}
