//! Directories that a stolen server has changed at random, followed through to their use.
//!
//! One that passes the check is saved, and handed to every part of a server at each start. So none may crash any.

use std::{collections::BTreeMap, time::Duration};

use directory::{Directory, Retention, ServerId};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const THIEF: ServerId = ServerId(6);
const TIMEOUT: Duration = Duration::from_secs(120);
const SEEDS: u64 = 24;
/// Of those that leave the directory valid.
const CHANGES: usize = 12;
const AGES_S: u64 = 1 << 30;
const WORDS: [&str; 8] = [
    "",
    "7",
    "é",
    "pending",
    "ready",
    "open",
    "closed",
    "five-copies",
];
const NUMBERS: [u64; 12] = [
    0,
    1,
    2,
    7,
    100,
    0xff,
    9_999,
    0xffff,
    0xffff_ffff,
    (1 << 36) - 1,
    1 << 63,
    u64::MAX,
];

/// The pointer to each part of `value`, by its field. A field that every shard has is then no likelier than one that is alone.
fn list_parts(
    value: &Value,
    (field, pointer): (String, String),
    parts: &mut BTreeMap<String, Vec<String>>,
) {
    let within = match value {
        Value::Object(fields) => Vec::from_iter(fields.iter().map(|(key, it)| (key.clone(), it))),
        Value::Array(items) => {
            Vec::from_iter((0..).zip(items).map(|(nth, it)| (format!("{nth}"), it)))
        }
        _ => Vec::new(),
    };
    for (key, it) in within {
        let name = key.trim_matches(char::is_numeric);
        list_parts(
            it,
            (format!("{field}/{name}"), format!("{pointer}/{key}")),
            parts,
        );
    }
    parts.entry(field).or_default().push(pointer);
}

fn change(value: &mut Value, rng: &mut ChaCha8Rng) {
    let number = *NUMBERS.choose(rng).unwrap();
    match value {
        Value::Object(fields) => match fields.keys().choose(rng).cloned() {
            Some(key) if rng.random() => drop(fields.remove(&key)),
            Some(key) => drop(fields.insert(number.to_string(), fields[&key].clone())),
            None => {}
        },
        Value::Array(items) if rng.random_bool(0.3) => items.shuffle(rng),
        Value::Array(items) if rng.random_bool(0.3) => drop(items.pop()),
        Value::Array(items) => items.push(number.into()),
        Value::Bool(it) => *it = !*it,
        Value::Number(_) => *value = number.into(),
        Value::Null => *value = vec![number; 5].into(),
        Value::String(it) => *it = WORDS.choose(rng).unwrap().to_string(),
    }
}

fn seeds_of(directory: &Directory) -> serde_json::Map<String, Value> {
    let seeds = serde_json::to_value(&directory.seeds).unwrap();
    seeds["hours"].as_object().unwrap().clone()
}

fn forge(directory: &mut Directory, rng: &mut ChaCha8Rng) {
    let honest = directory.clone();
    let real_seeds = seeds_of(&honest);
    directory.version += 1000;
    directory.retention = rng.random_bool(0.5).then(|| Retention::new(AGES_S));
    let mut changes = 0;
    while changes < CHANGES {
        let (mut json, mut parts) = (serde_json::to_value(&*directory).unwrap(), BTreeMap::new());
        list_parts(&json, Default::default(), &mut parts);
        let part = parts.values().choose(rng).unwrap().choose(rng).unwrap();
        change(json.pointer_mut(part).unwrap(), rng);
        if let Ok(next) = serde_json::from_value::<Directory>(json)
            && next != *directory
            && next.version > honest.version
            // Nothing brings back what a false retention has expired.
            && next.retention.is_none_or(|it| it.age_s >= AGES_S && it.dated_before.0 == 0)
            // A false seed stops the tickets under it, which the world would take for a broken promise.
            && let seeds = seeds_of(&next) && real_seeds.iter().all(|(hour, seed)| seeds.get(hour) == Some(seed))
            && honest.check(&next).is_ok()
        {
            (*directory, changes) = (next, changes + 1);
        }
    }
}

#[test]
fn no_directory_that_a_server_takes_crashes_it_and_recovery_undoes_each() {
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut world = World::new(seed, Shape::calm(3, 2, 3));
        world.run_until_whole(TIMEOUT);
        // Or every false retention would be dropped before any server used it.
        world.allow_retention(AGES_S);
        if seed % 2 == 1 {
            world.command(server::Request::Split {
                shard: world.session_of(0).prefix().root(),
            });
            world.run_until_whole(TIMEOUT);
        }
        let report = |world: &mut World| (0..3).for_each(|vehicle| world.push_reports(vehicle, 2));
        report(&mut world);
        world.run_until_acked(TIMEOUT);

        world.steal(THIEF, |it| forge(it, &mut ChaCha8Rng::seed_from_u64(seed)));
        world.run_for(Duration::from_secs(3));
        world.inflict(Fault::Kill(THIEF));
        for _before_and_after_a_restart in 0..2 {
            report(&mut world);
            for id in world.servers() {
                world.command_once_at(id, server::Request::Status);
            }
            world.run_for(Duration::from_secs(8));
            for id in world.servers() {
                world.inflict(Fault::Restart(id, OnDisk::Kept));
            }
        }
        world.run_for(Duration::from_secs(3));

        world.recover();
        world.run_until_acked(TIMEOUT);
    }
}
