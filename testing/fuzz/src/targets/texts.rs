//! What operators write, and what the drill records.

use std::{fs, path::Path};

use authority::{Authority, Plan};
use check::record::{Attack, AttackKind, Contents, Note, Seen, Time, WORKLOAD_FILE, Writer};
use directory::ServerId;
use workload::Workload;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Target, join, scratch, split, write_in};
use crate::group::{FOUNDING, SESSION};

const PLAN: &[u8] = include_bytes!("../../../../crates/tools/cli/src/commands/init.example.toml");
const SMOKE: &str = include_str!("../../../../workloads/smoke.toml");

pub const ROUTER_CONTROL: Target = Target {
    name: "router-control",
    run: router::obey_offline,
    seeds: || {
        let second = r#"{"secs":1,"nanos":0}"#;
        let commands = [
            r#"{"add_server":{"name":"a","site":1,"address":"127.0.0.1:1"}}"#.into(),
            r#"{"add_server":{"name":"b","site":2,"address":"127.0.0.1:2"}}"#.into(),
            format!(
                r#"{{"shift":{{"share":1.0,"to":[2],"over":{second},"hold":{second},"per_packet":true}}}}"#
            ),
            format!(r#"{{"restore":{{"over":{second}}}}}"#),
            r#"{"pin":{"sources":["127.0.0.1"],"route":{"spray":[1,2]}}}"#.into(),
            format!(
                r#"{{"set_geography":{{"homes":[{{"sources":{{"start":"127.0.0.0","end":"127.0.0.9"}},"site":1}}],"detours":[{{"home":1,"site":2,"round_trip":{second}}}]}}}}"#
            ),
            r#"{"remove_server":"a"}"#.into(),
            r#""status""#.into(),
        ];
        vec![
            commands
                .map(|command| format!("{{\"version\":1,\"command\":{command}}}\n"))
                .concat()
                .into(),
        ]
    },
};

pub const CONFIG: Target = Target {
    name: "config",
    run: |input| {
        let folder = scratch();
        let file = write_in(&folder, "config.toml", input);
        daemon::Config::load(&file).ok();
        router::Config::load(&file).ok();
        Plan::load(&file).map(|plan| plan.members()).ok();
    },
    seeds: || {
        let folder = scratch();
        let plan = Plan::load(&write_in(&folder, "plan.toml", PLAN)).unwrap();
        let paths = Authority::found(folder.path().join("group"), &plan)
            .unwrap()
            .paths()
            .clone();
        let configs = [paths.server_config(ServerId(1)), paths.router_config()]
            .map(|it| fs::read(it).unwrap());
        configs.into_iter().chain([PLAN.into()]).collect()
    },
};

/// A vehicle's credentials, the founding file, and the bodies of API calls.
pub const JSON: Target = Target {
    name: "json",
    run: |input| {
        serde_json::from_slice::<wire::Credentials>(input).ok();
        serde_json::from_slice::<directory::Directory>(input).ok();
        serde_json::from_slice::<keys::HandshakeSeed>(input).ok();
        serde_json::from_slice::<api::NewServer>(input).ok();
    },
    seeds: || {
        let directory = serde_json::json!(FOUNDING.directory);
        let layout = &directory["layout"];
        let new_server =
            serde_json::json!({ "member": layout["members"]["1"], "site": layout["sites"]["1"] });
        let values = [
            &serde_json::json!(FOUNDING.vehicle),
            &directory,
            &directory["seeds"]["handshake"],
            &new_server,
        ];
        values.map(|value| value.to_string().into()).into()
    },
};

pub const WORKLOAD: Target = Target {
    name: "workload",
    run: |input| _ = str::from_utf8(input).map(Workload::parse),
    seeds: || {
        let files =
            fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")).unwrap();
        let files = files.map(|file| file.unwrap().path());
        let files = files.filter(|file| {
            file.extension()
                .is_some_and(|extension| extension == "toml")
        });
        files.map(|file| fs::read(file).unwrap()).collect()
    },
};

const STREAM_HEADER_BYTES: usize = 20;
const CHUNK_HEADER_BYTES: usize = 16;

pub const RECORD: Target = Target {
    name: "record",
    // The input is a file of notes, and a stream.
    run: |input| {
        let mut pieces = split(input);
        let (Some(notes), Some(stream)) = (pieces.next(), pieces.next()) else {
            return;
        };
        let (folder, mut stream) = (scratch(), stream.to_vec());
        mend_chunks(&mut stream);
        write_in(&folder, WORKLOAD_FILE, SMOKE.as_bytes());
        write_in(&folder, "a.notes", notes);
        write_in(&folder, "a.stream", &stream);
        Contents::read(folder.path()).ok();
    },
    seeds: || {
        let folder = scratch();
        let mut writer =
            Writer::create(folder.path(), "a", &Workload::parse(SMOKE).unwrap()).unwrap();
        let at = Time::default();
        writer.note(Note::Began { at });
        for seen in [
            Seen::Enrolled(SESSION),
            Seen::Due { lag_us: 1 },
            Seen::Welcomed,
        ] {
            writer.vehicle(at, 0, &seen);
        }
        writer.attack(
            at,
            0,
            &Attack::Sent {
                kind: AttackKind::Replay,
                bytes: 48,
            },
        );
        writer.finish().unwrap();
        let [notes, stream] =
            ["a.notes", "a.stream"].map(|name| fs::read(folder.path().join(name)).unwrap());
        let mut mended = stream.clone();
        mend_chunks(&mut mended);
        assert_eq!(mended, stream, "the format has changed");
        vec![join(&[&notes, &stream])]
    },
};

fn mend_chunks(stream: &mut [u8]) -> Option<()> {
    let mut rest = stream.get_mut(STREAM_HEADER_BYTES..)?;
    loop {
        let (header, after) = rest.split_first_chunk_mut::<CHUNK_HEADER_BYTES>()?;
        let [lane, length] =
            [0, 4].map(|at| u32::from_le_bytes(*header[at..].first_chunk().unwrap()));
        let items;
        (items, rest) = after.split_at_mut_checked(length as usize)?;
        header[8..].copy_from_slice(&xxh3_64_with_seed(items, lane.into()).to_le_bytes());
    }
}
