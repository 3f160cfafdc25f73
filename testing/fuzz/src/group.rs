//! Five real servers with an instant network and disk: something live to attack, and a source of seeds.

use std::{collections::BTreeMap, mem, sync::LazyLock, time::Duration};

use bytes::Bytes;
use directory::{Addresses, Directory, Layout, Member, ServerId, Site, SiteId};
use keys::{GroupSecret, GroupTime, HandshakeSeed, Schedule, Seeds};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use server::{
    Checkpoint, Done, Job, LogBatch, Outbox, Query, Request, RequestId, ReturnPath, Saved, Server,
    Setup, Start,
};
use wire::{
    Credentials, Datagram, Epoch, Grant, Header, Initiator, PacketWriter, RootKey, Secret,
    SessionId, ShardId, Welcome,
};

pub const SESSION: SessionId = SessionId(17);
pub const SHARD: ShardId = ShardId(0);
pub const REMOVED: ServerId = ServerId(6);
const FOUNDED: Duration = Duration::from_secs(1_800_000_000);
const YEAR_MS: u64 = 365 * 86_400_000;

/// The same in every process, so that one's seeds are genuine to the next.
pub struct Founding {
    pub secret: GroupSecret,
    pub directory: Directory,
    pub vehicle: Credentials,
}

pub static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
    let successor = RootKey::from_seed(&[9; 32]).public();
    let (root, secret) = (
        RootKey::from_seed(&[1; 32]),
        GroupSecret(Secret::new([2; 32])),
    );
    let site = |n: u16| {
        (
            SiteId(n),
            Site {
                name: n.to_string(),
                location: [n.into(), 0.0],
                region: Default::default(),
                zone: None,
            },
        )
    };
    let member = |n: u16| {
        let addresses = Addresses {
            vehicles: "v:1".into(),
            peers: "p:2".into(),
            api: "a:3".into(),
        };
        (
            ServerId(n),
            Member {
                name: n.to_string(),
                site: SiteId(n),
                addresses,
                draining: false,
            },
        )
    };
    let mut layout =
        Layout::found((1..=5).map(site).collect(), (1..=5).map(member).collect()).unwrap();
    layout.removed.insert(REMOVED);
    // A year, so that no run outlasts its key.
    let schedule = Schedule {
        founded: GroupTime(0) + FOUNDED,
        period_ms: YEAR_MS,
        seed_ms: YEAR_MS,
    };
    let handshake = HandshakeSeed::new(Default::default(), &secret, &root, successor, &mut rng());
    let seeds = Seeds::new(handshake, &schedule, schedule.founded, &mut rng());
    let vehicle = root.enroll(SESSION, Secret::new([3; 32]), *seeds.handshake_key());
    let addresses = ["192.0.2.1:7100", "192.0.2.65:7100"].map(|it| it.parse().unwrap());
    let published = directory::Published {
        list: root.sign_addresses(std::num::NonZeroU32::MIN, &addresses),
        sites: vec![[].into(), [SiteId(1)].into()],
    };
    let mut signed = directory::Statements::default();
    signed.take_addresses(&directory::Signed::new(published, 1, &root));
    let (format, root) = (Directory::FORMAT, root.public());
    let directory = Directory {
        successor,
        format,
        group: 1,
        root,
        version: 0,
        layout,
        schedule,
        seeds,
        signed,
        flush_bytes: 4096,
        retention: None,
        quota: Default::default(),
        autosplit: Default::default(),
        blocked_names: Default::default(),
        pass_key: keys::PassKey(Secret::new([5; 32])),
        finalisation: None,
        leftover_record: Default::default(),
        clock_steps: Default::default(),
        archive: None,
        redundancy: Default::default(),
    };
    Founding {
        secret,
        directory,
        vehicle,
    }
});

pub fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

/// All that a group wrote and said while it started, saved some reports and took some commands.
#[derive(Default)]
pub struct Transcript {
    pub datagrams: Vec<Vec<u8>>,
    pub frames: Vec<Vec<u8>>,
    pub batches: Vec<LogBatch>,
    pub entries: Vec<Bytes>,
    pub checkpoints: Vec<Checkpoint>,
}

pub struct Group {
    servers: BTreeMap<ServerId, (Server, Outbox)>,
    now: Duration,
    transcript: Option<Transcript>,
}

impl Group {
    /// A group that is ready for reports, and the vehicle's key.
    pub fn start() -> (Self, Grant) {
        let mut group = Self::new(None);
        let grant = group.handshake();
        (group, grant)
    }

    pub fn transcript() -> Transcript {
        let mut group = Self::new(Some(Transcript::default()));
        let grant = group.handshake();
        for number in 0..4 {
            let mut buffer = [0; _];
            let mut packet = PacketWriter::new(&mut buffer, 2 * u64::from(number));
            assert!(packet.push(b"north") && packet.push(b"east"));
            let (len, _) = packet.seal(header(&grant, number), false, &key(&grant));
            assert_eq!(group.exchange(&buffer[..len]).len(), 1);
        }
        let (session, start) = (SESSION, Start::From(0));
        let requests = [
            Request::Query(Query::Reports {
                session,
                start,
                limit: 10,
            }),
            Request::Query(Query::Summary {
                session,
                by_admin: false,
            }),
            Request::Query(Query::find("van", true)),
            Request::Query(Query::Feed {
                cursor: server::Cursor::new(SHARD, Default::default()),
                max_bytes: 100,
                names: true,
                until: None,
            }),
            Request::Query(Query::Vehicles {
                cursor: SHARD.into(),
                latest: true,
            }),
            Request::Query(Query::Between {
                session,
                since: keys::WallTime(1),
                until: keys::WallTime(u64::MAX),
                after: keys::GroupTime(0),
            }),
            Request::Status,
            Request::Rekey { id: 1 },
            Request::Register {
                vehicles: vec![(
                    session,
                    wire::Fingerprint(std::num::NonZeroU64::MAX),
                    "van".parse().unwrap(),
                )],
                by_admin: true,
            },
            Request::Revoke { session },
            Request::Flush,
        ];
        for request in requests {
            let (server, out) = group.servers.get_mut(&ServerId(2)).unwrap();
            server.on_request(group.now, RequestId(0), request, Duration::MAX, out);
            (0..3).for_each(|_| drop(group.run_for(replication::TICK)));
        }
        group.transcript.unwrap()
    }

    fn new(transcript: Option<Transcript>) -> Self {
        let start = |n: u8| {
            let (me, secret, founding) = (
                ServerId(n.into()),
                Some(FOUNDING.secret.clone()),
                FOUNDING.directory.clone(),
            );
            let setup = Setup {
                me,
                secret,
                disk_key: Secret::new([n; 32]),
                founding,
                entropy: Box::new(ChaCha8Rng::from_seed([n; 32])),
                replace_after: Duration::from_secs(300),
            };
            (
                me,
                (
                    Server::start(setup, Saved::default(), Duration::ZERO),
                    Outbox::default(),
                ),
            )
        };
        let mut group = Self {
            servers: (1..=5).map(start).collect(),
            now: Duration::ZERO,
            transcript,
        };
        // A server offers no initial voters until it has heard from its peers.
        (0..10).for_each(|_| drop(group.run_for(replication::TICK)));
        for (server, out) in group.servers.values_mut() {
            server.on_request(
                group.now,
                RequestId(0),
                Request::InitialVoters,
                Duration::MAX,
                out,
            );
            let Some((_, Ok(server::Answer::InitialVoters(incarnations)))) = out.answers.pop()
            else {
                panic!("a new server offered no initial voters");
            };
            let initial_voters = directory::Signed::new(
                server::InitialVoters { incarnations },
                FOUNDING.directory.group,
                &RootKey::from_seed(&[1; 32]),
            );
            server.on_request(
                group.now,
                RequestId(0),
                Request::Bootstrap { initial_voters },
                Duration::MAX,
                out,
            );
        }
        for _ in 0..100 {
            group.run_for(replication::TICK);
        }
        group
    }

    fn handshake(&mut self) -> Grant {
        let credentials = &FOUNDING.vehicle;
        let initiator = Initiator::new(
            credentials,
            &credentials.handshake_key,
            Secret::new([4; 32]),
        )
        .unwrap();
        let mut hello = [0; _];
        let len = initiator.hello.write(&mut hello);
        // The first may be refused while the server finds out who leads the shard.
        let grant = (0..10).find_map(
            |_| match Datagram::parse(&self.exchange(&hello[..len])[0]) {
                Ok(Datagram::Welcome(welcome)) => {
                    match initiator.open(&welcome, &credentials.private_key) {
                        Ok(Welcome::Granted(grant)) => Some(grant),
                        _ => None,
                    }
                }
                other => panic!("the group answered a hello with {other:?}"),
            },
        );
        grant.expect("the group gave no ticket")
    }

    /// Gives a datagram to one server, and waits longer for a reply than a shard would hold a packet.
    pub fn exchange(&mut self, datagram: &[u8]) -> Vec<Vec<u8>> {
        let address = ([127, 0, 0, 1], 1).into();
        let (server, out) = self.servers.get_mut(&ServerId(2)).unwrap();
        let path = ReturnPath {
            vehicle: address,
            to: address,
            router: None,
        };
        let mut batch = server::OpenedBatch::default();
        server
            .opener(self.now)
            .open(self.now..self.now, path, datagram, &mut batch);
        server.on_opened(self.now, &mut batch, out);
        let steps = if matches!(
            Datagram::parse(datagram),
            Ok(Datagram::Packet(_) | Datagram::Hello(_))
        ) {
            6
        } else {
            1
        };
        let mut replies = (0..steps).map(|_| self.run_for(replication::TICK));
        let replies = replies
            .find(|replies| !replies.is_empty())
            .unwrap_or_default();
        if let Some(transcript) = &mut self.transcript {
            transcript.datagrams.push(datagram.into());
            transcript.datagrams.extend(replies.clone());
        }
        replies
    }

    /// Gives a frame to one server, and returns whether that server turned it away.
    pub fn refuses(&mut self, from: ServerId, frame: &[u8]) -> bool {
        let (server, out) = self.servers.get_mut(&ServerId(2)).unwrap();
        let refused = |server: &Server| {
            server
                .counters()
                .dropped
                .get(&server::Dropped::BadFrame)
                .copied()
        };
        let before = refused(server);
        server.on_frame(self.now, from, Bytes::copy_from_slice(frame), out);
        refused(server) > before
    }

    /// Moves the clock on, and takes turns until no server has anything more to do.
    fn run_for(&mut self, span: Duration) -> Vec<Vec<u8>> {
        self.now += span;
        let (now, mut replies, mut is_busy) = (self.now, Vec::new(), true);
        while mem::take(&mut is_busy) {
            for id in (1..=5).map(ServerId) {
                let (server, out) = self.servers.get_mut(&id).unwrap();
                is_busy |= server.end_turn(now, FOUNDED + now, out) <= now;
                let mut out = mem::take(out);
                is_busy |=
                    out.log.is_some() || !out.frames.is_empty() || !out.handshakes.is_empty();
                out.replies.seal(|_, reply| replies.push(reply.to_vec()));
                self.carry_out(id, out);
            }
        }
        replies
    }

    fn carry_out(&mut self, id: ServerId, out: Outbox) {
        let (now, mut forgotten) = (self.now, Transcript::default());
        let transcript = self.transcript.as_mut().unwrap_or(&mut forgotten);
        for (to, frame) in out.frames {
            let Some((server, out)) = self.servers.get_mut(&to) else {
                continue;
            };
            server.on_frame(now, id, Bytes::copy_from_slice(&frame), out);
            transcript.frames.push(frame);
        }
        let (server, _) = self.servers.get_mut(&id).unwrap();
        out.handshakes
            .into_iter()
            .for_each(|handshake| server.on_handshake(now, handshake.work()));
        out.log
            .iter()
            .for_each(|batch| server.on_done(now, Done::Synced(batch.number)));
        transcript
            .batches
            .extend(out.log.filter(|_| id == ServerId(1)));
        for job in out.jobs {
            match job {
                Job::Flush { shard, flush, .. } => {
                    let Ok(checkpoint) = flush.make(|_| Ok::<_, std::convert::Infallible>(()));
                    server.on_done(
                        now,
                        Done::Flushed {
                            shard,
                            checkpoint: checkpoint.clone(),
                        },
                    );
                    transcript.entries.extend(flush.entries);
                    transcript.checkpoints.push(checkpoint);
                }
                Job::SaveCheckpoint { log, checkpoint } => {
                    transcript.checkpoints.push(checkpoint.clone());
                    server.on_done(now, Done::Checkpointed { log, checkpoint });
                }
                _ => {}
            }
        }
    }
}

pub fn header(grant: &Grant, packet_number: u16) -> Header {
    let epoch = Epoch {
        series: 0,
        step: grant.clock.step,
        period: grant.clock.period,
    };
    Header {
        epoch,
        ticket: grant.ticket,
        packet_number,
    }
}

pub fn key(grant: &Grant) -> Secret {
    header(grant, 0).epoch.packet_key(&grant.secret)
}
