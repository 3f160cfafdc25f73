//! Holds a type's postcard encoding to the bytes that a release wrote.
//!
//! A golden file has encoded values of one type, enough to reach each of its fields and variants. Each must still
//! decode, and encode as the same bytes. That alone would miss two fields of one type that changed places, so the
//! file also has a digest of which bytes each field reads.

mod walk;

use std::{collections::BTreeMap, env, fmt::Write, fs, path::Path};

use directory::GroupVersion;
use serde::{Deserialize, Serialize};
use walk::Places;

/// Most random values of a large type break one of its rules, and are thrown away.
const ATTEMPTS: usize = 200_000;

/// It may borrow from its bytes, which are leaked for that.
pub trait Value: Serialize + Deserialize<'static> {}

impl<T: Serialize + Deserialize<'static>> Value for T {}

/// Checks `T` against the bytes of release 0.1.0 in `golden/NAME.txt`, and then against those of 0.3.0.
pub fn check<T: Value>(name: &str) {
    check_file::<T>(Path::new("golden"), name);
    check_since_v3::<T>(name);
}

/// Checks `T` against `golden/0.3.0/NAME.txt` in the crate under test, in that release's group version.
pub fn check_since_v3<T: Value>(name: &str) {
    GroupVersion::V3.scope(|| check_file::<T>(Path::new("golden/0.3.0"), name));
}

/// Checks a stored `T` against `golden/v4/NAME.txt`, which has the first layout of group version 4, as commit 93bdb1ac
/// wrote it, and then against the second.
pub fn check_since_v4<T: Value>(name: &str) {
    GroupVersion::V4.scope(|| check_file::<T>(Path::new("golden/v4"), name));
    check_since_v4_1::<T>(name);
}

/// Checks a stored `T` against `golden/v4.1/NAME.txt`, which has the second layout, as commit 244e1462 wrote it.
pub fn check_since_v4_1<T: Value>(name: &str) {
    GroupVersion::V4_1.scope(|| check_file::<T>(Path::new("golden/v4.1"), name));
}

/// With `WRENFIELD_MAKE_GOLDEN=1`, a file that is missing is made first. Do that only with a release's own code.
fn check_file<T: Value>(folder: &Path, name: &str) {
    let path = folder.join(format!("{name}.txt"));
    if !path.exists() && env::var_os("WRENFIELD_MAKE_GOLDEN").is_some() {
        fs::create_dir_all(folder).expect("the crate's folder can be written");
        fs::write(&path, make::<T>()).expect("the crate's folder can be written");
    }
    let file = fs::read_to_string(&path).map_err(|error| error.to_string());
    if let Err(problem) = file.and_then(|file| compare::<T>(&file)) {
        let path = path.display();
        panic!("{path}: {problem}. See \"Change a format\" in CONTRIBUTING.md");
    }
}

fn make<T: Value>() -> String {
    let (mut file, mut places) = (String::new(), Places::new());
    for bytes in walk::invent::<T>().take(ATTEMPTS).flatten() {
        let mut with_it = Places::new();
        if read::<T>(&bytes, &mut with_it).is_ok()
            && with_it.keys().any(|place| !places.contains_key(place))
        {
            read::<T>(&bytes, &mut places).expect("it was just read");
            _ = writeln!(file, "{}", hex::encode(bytes));
        }
    }
    for (place, digest) in named(places) {
        _ = writeln!(file, "{place} {digest}");
    }
    file
}

fn compare<T: Value>(file: &str) -> Result<(), String> {
    let mut places = Places::new();
    for (number, line) in (1..).zip(file.lines()) {
        if !line.contains(' ') {
            (hex::decode(line).map_err(|error| error.to_string()))
                .and_then(|bytes| read::<T>(&bytes, &mut places))
                .map_err(|problem| format!("line {number}: {problem}"))?;
        }
    }
    let places = named(places);
    let mut digests = file.lines().filter_map(|line| line.split_once(' '));
    match digests.find(|(place, digest)| places.get(*place).is_none_or(|it| it != digest)) {
        Some((place, _)) => Err(format!(
            "{place} no longer reads the same bytes. If it was only renamed, rename it there too"
        )),
        None if places.is_empty() => Err("it has no values".to_owned()),
        None => Ok(()),
    }
}

fn read<T: Value>(bytes: &[u8], places: &mut Places) -> Result<(), String> {
    let unreadable = |error| format!("the value no longer decodes: {error}");
    let value: T = postcard::from_bytes(bytes.to_vec().leak()).map_err(unreadable)?;
    if postcard::to_stdvec(&value).ok().as_deref() != Some(bytes) {
        return Err("the value now encodes as other bytes".to_owned());
    }
    walk::trace::<T>(bytes, places).map_err(unreadable)
}

fn named(places: Places) -> BTreeMap<String, String> {
    let name = |((owner, part), digest)| (format!("{owner}.{part}"), format!("{digest:08x}"));
    places.into_iter().map(name).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What `compare` says of this definition, against a file that was made from `Entry { Idle, Moved { x, y } }`.
    macro_rules! verdict_on {
        ($($variants:tt)*) => {{
            let file = {
                #[derive(Serialize, Deserialize)]
                enum Entry { Idle, Moved { x: u32, y: u32 } }
                make::<Entry>()
            };
            #[derive(Serialize, Deserialize)]
            enum Entry { $($variants)* }
            compare::<Entry>(&file).err().unwrap_or_default()
        }};
    }

    #[test]
    fn a_variant_may_be_appended() {
        assert_eq!(verdict_on!(Idle, Moved { x: u32, y: u32 }, Gone), "");
    }

    #[test]
    fn any_other_change_is_caught() {
        assert!(verdict_on!(Idle, Moved { y: u32, x: u32 }).contains("Moved.x no longer"));
        assert!(verdict_on!(Gone, Moved { x: u32, y: u32 }, Idle).contains("Entry.Idle no longer"));
        assert!(
            verdict_on!(
                Idle,
                Moved {
                    x: u32,
                    y: u32,
                    z: u8
                }
            )
            .contains("no longer decodes")
        );
        assert!(verdict_on!(Idle, Moved { x: u32 }).contains("other bytes"));
    }
}
