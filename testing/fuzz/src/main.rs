//! One libFuzzer program for every target, so that there is one thing to link. `./run` drives it.
//!
//! ```text
//! wrenfield-fuzz list               prints the targets' names
//! wrenfield-fuzz seed FOLDER        writes valid inputs for each into FOLDER/NAME
//! TARGET=NAME wrenfield-fuzz ...    is libFuzzer, with its usual arguments
//! ```

#![no_main]

mod group;
mod targets;

use std::{env, fs, path::Path, process, sync::LazyLock};

use targets::{ALL, Target};

static CHOSEN: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("TARGET").unwrap_or_default();
    ALL.iter()
        .find(|target| target.name == name)
        .expect("set TARGET to a name that `list` prints")
});

libfuzzer_sys::fuzz_target!(init: obey_own_commands(), |input: &[u8]| (CHOSEN.run)(input));

fn obey_own_commands() {
    match &env::args().skip(1).collect::<Vec<_>>()[..] {
        [command] if command == "list" => ALL.iter().for_each(|target| println!("{}", target.name)),
        [command, folder] if command == "seed" => {
            for target in ALL {
                let folder = Path::new(folder).join(target.name);
                fs::create_dir_all(&folder).unwrap();
                let seeds = (target.seeds)();
                assert!(!seeds.is_empty(), "{} has no seeds", target.name);
                for (number, seed) in seeds.iter().enumerate() {
                    fs::write(folder.join(format!("seed-{number}")), seed).unwrap();
                }
            }
        }
        _ => return,
    }
    process::exit(0);
}
