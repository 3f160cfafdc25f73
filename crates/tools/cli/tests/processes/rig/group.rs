//! A group under `up`, seen through the commands that its operator has.

use std::{
    fs, net::SocketAddr, ops::Deref, os::unix::fs::symlink, path::PathBuf, process::Command,
    sync::mpsc, thread,
};

use authority::Paths;
use directory::ServerId;
use rustix::process::Signal;
use serde_json::Value;
use wire::ShardId;

use super::{BINARY, Process, Route, Shell, Van, is_running, signal, wait_for, wait_until};

pub struct Group {
    pub up: Process,
    pub paths: Paths,
    /// After a restore, the rig's server 1 is the new group's server `renumbered + 1`.
    renumbered: u16,
    shell: Shell,
}

impl Group {
    /// Servers 1 to 6, two to a site, and no vehicles but the test's own.
    pub fn new() -> Self {
        Self::with("--vehicles 0")
    }

    pub fn with(flags: &str) -> Self {
        let shell = Shell::new();
        let paths = Paths::new(shell.path("wrenfield-group"));
        let mut group = Self {
            up: shell.start(&format!("up {flags}"), ""),
            paths,
            renumbered: 0,
            shell,
        };
        group.wait_until_ready();
        group
    }

    pub fn stop(&mut self) {
        signal(self.up.pid(), Signal::INT);
        self.up.wait();
    }

    /// Runs `up` again, once the last one has ended.
    pub fn resume(&mut self, flags: &str) {
        self.resume_with(Command::new(BINARY), flags);
    }

    pub fn resume_with(&mut self, command: Command, flags: &str) {
        self.up.wait();
        self.up = self.shell.start_with(command, &format!("up {flags}"), "");
        self.wait_until_ready();
    }

    /// Stops the group, copies its directory, authority and all, and starts it again.
    pub fn take_cold_copy(&mut self) {
        self.stop();
        self.copy("wrenfield-group", "backup");
        self.resume("--vehicles 0");
    }

    /// Starts the group from that copy, as on machines that have just booted. Returns once `status` has noticed.
    pub fn return_to_cold_copy(&mut self) {
        self.stop();
        self.copy("backup", "wrenfield-group");
        (1..=6).for_each(|id| fs::remove_file(self.proof_file(id)).unwrap());
        self.up = self.shell.start("up --vehicles 0", "");
        wait_until("the group to ask for a restore", || {
            let mut status = self.start("status", "");
            status.wait();
            status.stdout().contains("restore --disk")
        });
    }

    /// Stops the group, and gives the command that restores it from its disks into `restored`.
    pub fn restoring(&mut self, flags: &str) -> String {
        if is_running(self.up.pid()) {
            self.stop();
        }
        fs::create_dir_all(self.path("new-lake")).unwrap();
        let disk = |id| self.paths.data_dir(ServerId(self.renumbered + id));
        let disks = Vec::from_iter((1..=6).map(|id| disk(id).display().to_string()));
        format!(
            "--dir restored restore --old-dir wrenfield-group --disk {} {flags} --yes",
            disks.join(" ")
        )
    }

    /// Runs that, and starts the new group in this one's place. Returns what the command said.
    pub fn restore(&mut self, flags: &str) -> String {
        let command = self.restoring(flags);
        let said = self.run(&command);
        fs::rename(
            self.paths.dir(),
            self.path(format!("former-{}", self.renumbered)),
        )
        .unwrap();
        fs::rename(self.path("restored"), self.paths.dir()).unwrap();
        self.renumbered += 6;
        self.resume("--vehicles 0");
        said
    }

    pub fn copy(&self, from: &str, to: &str) {
        assert!(self.try_to_copy(from, to));
    }

    /// Running servers replace their backups, even just after a pause, so a file may go before it is copied.
    pub fn copy_live_store(&self, from: &str, to: &str) {
        wait_until("a whole copy of the store", || self.try_to_copy(from, to));
    }

    fn try_to_copy(&self, from: &str, to: &str) -> bool {
        fs::remove_dir_all(self.path(to)).ok();
        let paths = [self.path(from), self.path(to)];
        let copied = Command::new("cp").arg("-a").args(paths).status();
        copied.unwrap().success()
    }

    /// Stops the group, changes every server's configuration, and starts it again under some load.
    pub fn restart_with(&mut self, tune: impl Fn(&mut daemon::Tuning)) {
        self.stop_and_tune(tune);
        self.resume("--vehicles 20");
    }

    pub fn stop_and_tune(&mut self, tune: impl Fn(&mut daemon::Tuning)) {
        let servers = self.of_each_server("/id");
        self.stop();
        for file in servers
            .into_iter()
            .map(|id| self.paths.server_config(ServerId(id as u16)))
        {
            let mut config = daemon::Config::load(&file).unwrap();
            tune(&mut config.tuning);
            fs::write(file, config.to_toml().unwrap()).unwrap();
        }
    }

    /// Runs `change` while "van", whose shard it is told, reports without a pause. Then reads all of
    /// those reports back.
    pub fn under_load(&self, change: impl FnOnce(ShardId)) {
        self.under_load_of("van", self.enroll("van"), change);
    }

    pub fn under_load_of(&self, name: &str, mut van: Van, change: impl FnOnce(ShardId)) {
        let router = self.router();
        let shard = van.vehicle.session().prefix().root();
        van.report(router);
        thread::scope(|scope| {
            // Dropped when `change` returns or panics.
            let (_changing, changed) = mpsc::channel::<()>();
            let van = &mut van;
            scope.spawn(move || {
                while changed.try_recv() != Err(mpsc::TryRecvError::Disconnected) {
                    van.report(router);
                }
            });
            change(shard);
        });
        van.report(router);
        assert_eq!(van.hellos_answered, 1);
        assert_eq!(self.query(name), van.reports);
    }

    fn wait_until_ready(&mut self) {
        wait_until("a line starting `ready`", || {
            assert!(!self.up.has_ended(), "`up` ended");
            self.up
                .stdout()
                .lines()
                .any(|line| line.starts_with("ready"))
        });
    }

    pub fn enroll(&self, name: &str) -> Van {
        self.run(&format!("enroll {name}"));
        self.van(name)
    }

    /// The flags of someone who has one credentials folder and one server's address, and no other file.
    pub fn away(&self, credentials: &str, server: u16) -> String {
        format!(
            "--dir nowhere --credentials {credentials} --api {}",
            self.api_address(server)
        )
    }

    /// A vehicle that has been enrolled.
    pub fn van(&self, name: &str) -> Van {
        let json = fs::read(self.paths.vehicle_credentials(&name.parse().unwrap())).unwrap();
        Van::new(serde_json::from_slice(&json).unwrap())
    }

    /// Has a vehicle save these lines. They go in batches, so that the deadline is on progress and not on speed.
    /// An outbox syncs once for each line, so unless the vehicle has one already, it gets one in memory.
    pub fn send_many(&self, name: &str, lines: &str) {
        let credentials = self.paths.vehicle_credentials(&name.parse().unwrap());
        let outbox = credentials.with_extension("outbox");
        if !outbox.exists() {
            symlink(self.folder_in_memory(), outbox).unwrap();
        }
        for batch in Vec::from_iter(lines.split_inclusive('\n')).chunks(2048) {
            self.start(&format!("send {name}"), &batch.concat())
                .succeeds();
        }
    }

    pub fn query(&self, line: &str) -> Vec<String> {
        self.run(&format!("query {line} --format text"))
            .lines()
            .map(String::from)
            .collect()
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.run("status --json")).unwrap()
    }

    pub fn wait_until_healthy(&self) -> Value {
        wait_for("the group to be healthy", || {
            Some(self.status()).filter(|it| it["condition"] == "healthy")
        })
    }

    /// One field, named by a JSON pointer, of each server that has it.
    pub fn of_each_server(&self, pointer: &str) -> Vec<u64> {
        let status = self.status();
        status["servers"]
            .as_array()
            .unwrap()
            .iter()
            .filter_map(|it| it.pointer(pointer)?.as_u64())
            .collect()
    }

    /// Of the log that a JSON pointer names in the status.
    pub fn voters(&self, log: &str) -> Vec<u16> {
        serde_json::from_value(self.status().pointer(log).unwrap()["voters"].clone()).unwrap()
    }

    /// Has every shard turn its recent reports into a segment.
    pub fn flush(&self, through: u16) {
        wait_until("a flush", || {
            self.api(through)
                .flush()
                .is_ok_and(|progress| progress.is_done())
        });
    }

    pub fn segments(&self, server: u16, shard: ShardId) -> Vec<PathBuf> {
        let folder = self
            .paths
            .data_dir(ServerId(server))
            .join(format!("shards/{shard}"));
        let files = fs::read_dir(folder)
            .into_iter()
            .flatten()
            .map(|file| file.unwrap().path());
        files
            .filter(|file| {
                file.extension()
                    .is_some_and(|kind| kind == "parquet" || kind == "parity")
            })
            .collect()
    }

    pub fn router(&self) -> Route {
        Route::Address(
            router::Config::load(&self.paths.router_config())
                .unwrap()
                .listen,
        )
    }

    pub fn server(&self, id: u16) -> Route {
        Route::BehindRouter(self.listens(id).vehicles)
    }

    pub fn api_address(&self, id: u16) -> SocketAddr {
        self.listens(id).api
    }

    pub fn api(&self, id: u16) -> api::Client {
        self.api_as("admin", id)
    }

    /// `credentials` is a folder in the group's directory.
    pub fn api_as(&self, credentials: &str, id: u16) -> api::Client {
        api::Client::new(
            &api::Credentials::load(&self.paths.dir().join(credentials)).unwrap(),
            self.api_address(id),
        )
    }

    pub fn listens(&self, id: u16) -> daemon::Listen {
        daemon::Config::load(&self.paths.server_config(ServerId(self.renumbered + id)))
            .unwrap()
            .listen
    }

    /// The processes that `up` is running: the router, and each server by its id.
    pub fn pids(&self) -> Value {
        serde_json::from_slice(&fs::read(self.paths.dir().join("pids.json")).unwrap()).unwrap()
    }

    pub fn all_pids(&self) -> Vec<u32> {
        let pids = self.pids();
        let servers = pids["servers"].as_object().unwrap().values();
        servers
            .chain([&pids["router"]])
            .map(|pid| pid.as_u64().unwrap() as u32)
            .collect()
    }

    pub fn kill(&self, id: u16) {
        let pid = self.pids()["servers"][id.to_string()].as_u64().unwrap() as u32;
        signal(pid, Signal::KILL);
        wait_until("a killed server to end", || !is_running(pid));
    }

    pub fn start_server(&self, id: u16) -> Process {
        self.start(
            &format!("server --config wrenfield-group/servers/{id}/server.toml"),
            "",
        )
    }
}

impl Deref for Group {
    type Target = Shell;

    fn deref(&self) -> &Shell {
        &self.shell
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        if thread::panicking() {
            let mut status = self.start("status", "");
            let _ = (0..500).find(|_| {
                thread::sleep(std::time::Duration::from_millis(20));
                status.has_ended()
            });
            for log in fs::read_dir(self.paths.dir().join("logs"))
                .into_iter()
                .flatten()
                .flatten()
                .filter(|it| it.path().extension().is_some_and(|it| it == "log"))
            {
                eprintln!(
                    "--- {:?}\n{}",
                    log.file_name(),
                    fs::read_to_string(log.path()).unwrap_or_default()
                );
            }
        }
        // The servers must be gone before their directory is deleted.
        if !self.up.has_ended() {
            signal(self.up.pid(), Signal::TERM);
            self.up.wait();
        }
    }
}
