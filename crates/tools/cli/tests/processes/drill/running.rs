//! A drill in progress, and ways to look at its servers that do not rely on what it says of them.

use std::{
    fs,
    io::{self, BufRead, BufReader},
    iter,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
};

use authority::Paths;
use directory::ServerId;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::rig::lab;

/// Three sites of two, so server 2.1 has id 3. Whatever follows it in a file is in `[cluster]`.
const SMALL_GROUP: &str = "[[group]]\nname = 'vans'\ncount = 30\nperiod_s = 0.5\n\
                           [[query]]\nper_s = 5\n\
                           [cluster]\nsites = 3\nservers_per_site = 2\n";

pub struct Running {
    drill: Child,
    progress: Box<dyn Iterator<Item = io::Result<String>>>,
    dir: TempDir,
}

pub fn workload(duration_s: u32, rest: &str) -> String {
    format!("name = 'test'\nseed = 1\nduration_s = {duration_s}\n{SMALL_GROUP}{rest}")
}

/// Writes `workload.toml` in `dir`, and returns the command that runs it with `program`.
pub fn command(program: &Path, dir: &Path, workload: &str) -> Command {
    let file = dir.join("workload.toml");
    fs::write(&file, workload).unwrap();
    let mut command = Command::new(program);
    command.env_remove("WRENFIELD");
    command
        .arg("drill")
        .arg(file)
        .arg("--out")
        .arg(dir.join("out"));
    command
}

/// An `[[event]]`, from keys with commas between them.
pub fn event(keys: &str) -> String {
    format!("\n[[event]]\n{}\n", keys.replace(", ", "\n"))
}

impl Running {
    pub fn start(duration_s: u32, rest: &str) -> Self {
        Self::play(&workload(duration_s, rest))
    }

    /// Returns just before time 0.
    pub fn play(workload: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut drill = command(&lab(), dir.path(), workload)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let progress = Box::new(BufReader::new(drill.stderr.take().unwrap()).lines());
        let mut running = Self {
            drill,
            progress,
            dir,
        };
        running.until("playing");
        running
    }

    /// Waits for the drill to say this.
    pub fn until(&mut self, words: &str) {
        let mut lines = self
            .progress
            .by_ref()
            .map(Result::unwrap)
            .inspect(|line| println!("{line}"));
        assert!(
            lines.any(|line| line.contains(words)),
            "the drill ended without saying {words:?}"
        );
    }

    pub fn wait(&mut self) -> ExitStatus {
        self.progress
            .by_ref()
            .for_each(|line| println!("{}", line.unwrap()));
        self.drill.wait().unwrap()
    }

    /// Closes the pipe that it prints its progress to, which makes its next line a panic.
    pub fn crash(&mut self) -> ExitStatus {
        self.progress = Box::new(iter::empty());
        self.wait()
    }

    /// Waits for the verdict, which must be a pass, and returns `result.json`.
    pub fn passes(&mut self) -> serde_json::Value {
        let status = self.wait();
        assert!(status.success(), "{status}: {}", self.result()["failures"]);
        self.assert_nothing_is_left();
        self.result()
    }

    pub fn result(&self) -> serde_json::Value {
        serde_json::from_slice(&fs::read(self.out().join("result.json")).unwrap()).unwrap()
    }

    pub fn assert_nothing_is_left(&self) {
        assert_eq!(self.processes(), []);
        assert!(!self.scratch().exists());
    }

    pub fn out(&self) -> PathBuf {
        self.dir.path().join("out")
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.drill), signal).unwrap();
    }

    /// The servers and the router, with their command lines.
    pub fn processes(&self) -> Vec<(Pid, String)> {
        self.processes_named(|_| true)
    }

    /// Reading a command line waits for that process's memory, which one that is starved of CPU may hold for seconds.
    fn processes_named(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<(Pid, String)> {
        let ours = |entry: fs::DirEntry| {
            let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            let name = fs::read_to_string(entry.path().join("comm")).ok()?;
            is_wanted(name.trim()).then_some(())?;
            let line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
            line.contains(self.scratch().to_str()?)
                .then_some((pid, line))
        };
        fs::read_dir("/proc")
            .unwrap()
            .flatten()
            .filter_map(ours)
            .collect()
    }

    pub fn pid(&self, id: u16) -> Option<Pid> {
        let config = self.group().server_config(ServerId(id));
        self.processes_named(|name| name == "wrenfield")
            .into_iter()
            .find(|(_, line)| line.contains(config.to_str().unwrap()))
            .map(|(pid, _)| pid)
    }

    /// Seen through the drill's own mounts, which are private.
    pub fn data_dir(&self, server: &str) -> PathBuf {
        format!(
            "/proc/{}/root{}/disk-{server}/data",
            self.drill.id(),
            self.scratch().display()
        )
        .into()
    }

    pub fn api(&self, id: u16) -> api::Client {
        let address = self.group().read_plan().unwrap().servers[usize::from(id) - 1]
            .listen
            .api;
        api::Client::new(
            &api::Credentials::load(&self.group().reader()).unwrap(),
            address,
        )
    }

    pub fn router(&self) -> router::Client {
        router::Client::connect(self.group().read_plan().unwrap().router.unwrap().control).unwrap()
    }

    fn group(&self) -> Paths {
        Paths::new(self.scratch().join("group"))
    }

    fn scratch(&self) -> PathBuf {
        self.out().join("drill-scratch")
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.drill.kill().and_then(|()| self.drill.wait());
    }
}
