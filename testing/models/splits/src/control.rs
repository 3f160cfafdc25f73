//! The control group's steps. It lists children, makes them ready or drops them, and follows what shards report.
//!
//! What each does to the tree, and what a leader reads from the tree, is the servers' own code.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

use directory::{
    Addresses, Child, Layout, LogId, Member, Phase, REPLICAS, ReplicaStage, ReplicaState, ServerId,
    Site, SiteId,
};
use wire::Prefix;

use crate::{
    Flaw, Scenario,
    state::{Life, Log, LogNumber, State},
};

pub const PREFIX: Prefix = Prefix(0);

/// Every log is on the same servers, since the model has no moves.
const VOTERS: [ServerId; REPLICAS] = [
    ServerId(1),
    ServerId(2),
    ServerId(3),
    ServerId(4),
    ServerId(5),
];

#[derive(Clone, Debug)]
pub struct Directory {
    /// That of its seeds.
    pub series: u8,
    pub layout: Arc<Layout>,
    /// Of all that differs between layouts here. A layout has floats, and so cannot be hashed itself.
    digest: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Decision {
    List,
    MakeReady,
    Drop,
    HearOfOpen,
    HearOfClose,
    MintSeeds,
}

impl Directory {
    pub fn founding() -> Self {
        let site = Site {
            region: Default::default(),
            zone: None,
            name: String::new(),
            location: [0.0; 2],
        };
        let member = |id: ServerId| Member {
            name: String::new(),
            site: SiteId(id.0),
            addresses: Addresses {
                vehicles: String::new(),
                peers: String::new(),
                api: String::new(),
            },
            draining: false,
        };
        let sites = VOTERS.map(|id| (SiteId(id.0), site.clone()));
        let members = VOTERS.map(|id| (id, member(id)));
        let mut layout =
            Layout::found(sites.into(), members.into()).expect("five sites are enough");
        layout.shards.retain(|id, _| id.prefix() == PREFIX);
        Self::new(0, layout)
    }

    fn new(series: u8, layout: Layout) -> Self {
        let mut hasher = DefaultHasher::new();
        (series, &layout.last_serials).hash(&mut hasher);
        for (id, shard) in &layout.shards {
            (id, shard.phase, shard.children, shard.log_number).hash(&mut hasher);
        }
        Self {
            series,
            layout: Arc::new(layout),
            digest: hasher.finish(),
        }
    }

    pub fn shows_ready(&self, log: &Log) -> bool {
        self.layout.phase(log.id) >= Some(Phase::Ready)
    }

    pub fn ready_children(&self, parent: &Log) -> Option<[LogNumber; 2]> {
        let children = self.layout.ready_children(parent.id)?;
        Some(children.map(|child| child.log_number as LogNumber))
    }

    /// Whether `log` has committed a `Close` that this does not show.
    pub fn lacks_close_of(&self, log: &Log) -> bool {
        log.shard.close.is_some_and(|close| {
            self.layout.phase(log.id) != Some(Phase::Closed)
                || self.ready_children(log) != Some(close.children)
        })
    }
}

impl PartialEq for Directory {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Directory {}

impl Hash for Directory {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl State {
    /// As `wrenfield recover` does. It replaces each child that a parent has closed to, and that can never open.
    pub fn rebuild_directory(&mut self) {
        let replica = |(number, log): (LogNumber, &Log)| ReplicaState {
            log: LogId::Shard(log.id),
            applied: Default::default(),
            voters: VOTERS.into(),
            others: Default::default(),
            electorates: Default::default(),
            candidacy: directory::Candidacy::Moot,
            stage: match log.shard.close {
                Some(close) => ReplicaStage::Closed(named(self, close.children)),
                None if log.shard.has_opened => ReplicaStage::Open,
                None => ReplicaStage::Unopened {
                    log_number: (log.life == Life::Running).then_some(number as u64),
                },
            },
        };
        let replicas = Vec::from_iter(self.logs.iter().enumerate().map(replica));
        let replicas = BTreeMap::from(VOTERS.map(|id| (id, replicas.clone())));
        let mut layout = Layout::clone(&self.directories[0].layout);
        let recovery =
            layout.place_as_found([&replicas; 2], &Default::default(), self.series.into());
        for log in &mut self.logs {
            log.is_abandoned = recovery.abandoned.contains(&log.id);
        }
        self.publish(Directory::new(self.series, layout));
    }

    /// The servers start a blank log for each shard that is new.
    fn publish(&mut self, directory: Directory) {
        for (&id, shard) in &directory.layout.shards {
            if self.logs.iter().all(|log| log.id != id) {
                let parent = shard.parent.map(|it| self.number_of(it));
                self.logs
                    .push(Log::blank(id, self.series, parent, shard.bucket));
            }
        }
        self.directories.push(directory);
    }

    /// Whether `log` has closed to a child that `recover` has given up.
    pub fn names_an_abandoned_child(&self, log: &Log) -> bool {
        let mut children = log.shard.close.iter().flat_map(|close| close.children);
        children.any(|child| self.logs[child].is_abandoned)
    }
}

impl Scenario {
    /// Where the latest directory sends a session's reports.
    pub fn route<'a>(&self, state: &'a State, session: usize) -> &'a Log {
        let shard = state.directory().layout.shard_of(self.sessions[session]);
        &state.logs[state.number_of(shard.expect("the root is always listed"))]
    }

    /// Each is about one log.
    pub fn decisions(&self, state: &State, number: LogNumber, mut offer: impl FnMut(Decision)) {
        let (directory, log) = (state.directory(), &state.logs[number]);
        let Some(listed) = directory.layout.shards.get(&log.id) else {
            return;
        };
        if log.parent.is_none() && directory.series < state.series {
            offer(Decision::MintSeeds);
        }
        // The halves are alike, so only the one with the first session reports that it is open, and splits again.
        let is_followed =
            log.bucket.contains(self.sessions[0]) && state.number_of(log.id) == number;
        if is_followed && listed.phase == Phase::Ready && log.is_running() && log.shard.has_opened {
            offer(Decision::HearOfOpen);
        }
        match listed.children {
            None if is_followed
                && listed.phase == Phase::Open
                && state.logs.len() < 2 * self.bounds.listings =>
            {
                offer(Decision::List)
            }
            Some(children) if directory.ready_children(log).is_none() => {
                if listed.phase == Phase::Open {
                    offer(Decision::Drop);
                }
                let run = children
                    .iter()
                    .all(|&it| state.logs[state.number_of(it)].is_running());
                if run || self.has(Flaw::BlankChildrenAreReady) {
                    offer(Decision::MakeReady);
                }
            }
            _ => {}
        }
        if log.is_running()
            && directory.lacks_close_of(log)
            && !state.names_an_abandoned_child(log)
            && (listed.children.is_some() || !self.has(Flaw::ChildrenAreNotListedAgain))
            && self.decided(state, number, Decision::HearOfClose) != *directory
        {
            offer(Decision::HearOfClose);
        }
    }

    pub fn decide(&self, state: &mut State, number: LogNumber, decision: Decision) {
        state.publish(self.decided(state, number, decision));
    }

    fn decided(&self, state: &State, number: LogNumber, decision: Decision) -> Directory {
        let (log, latest) = (&state.logs[number], state.series.into());
        let (mut series, mut layout) = (
            state.directory().series,
            Layout::clone(&state.directory().layout),
        );
        match decision {
            Decision::List => layout
                .begin_split(log.id, [VOTERS; 2], latest)
                .expect("it is open"),
            Decision::MakeReady => {
                for &child in &layout.pending_children()[&log.id] {
                    layout.make_ready(child, state.number_of(child) as u64);
                }
            }
            Decision::Drop => layout.drop_children(log.id),
            Decision::HearOfOpen => layout.note_open(log.id),
            Decision::HearOfClose => {
                let close = log.shard.close.expect("it has closed");
                layout.note_closed(log.id, named(state, close.children), latest);
            }
            Decision::MintSeeds => series = state.series,
        }
        Directory::new(series, layout)
    }
}

fn named(state: &State, children: [LogNumber; 2]) -> [Child; 2] {
    children.map(|number| Child {
        id: state.logs[number].id,
        initial_voters: VOTERS,
        log_number: number as u64,
    })
}
