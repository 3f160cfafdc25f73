//! Lists, as people like to read them.

use std::fmt::Display;

use directory::{LogId, ServerId};

/// A longer list is cut short, with a count of the rest.
const LONGEST_LIST: usize = 8;

/// `a, b and c`
pub fn list(items: impl IntoIterator<Item: Display>) -> String {
    let mut items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.len() > LONGEST_LIST {
        let rest = items.split_off(LONGEST_LIST - 1).len();
        items.push(format!("{rest} more"));
    }
    match items.split_last() {
        Some((last, before @ [_, ..])) => format!("{} and {last}", before.join(", ")),
        _ => items.concat(),
    }
}

/// `server 1`, `servers 1 and 2`
pub fn servers(ids: &[ServerId]) -> String {
    format!(
        "server{} {}",
        if ids.len() == 1 { "" } else { "s" },
        list(ids)
    )
}

/// `the control group and shards 1, 2 and 5`
pub fn logs(logs: &[LogId]) -> String {
    let shard = |log: &LogId| {
        if let LogId::Shard(shard) = log {
            Some(*shard)
        } else {
            None
        }
    };
    let shards: Vec<_> = logs.iter().filter_map(shard).collect();
    let shards = match shards[..] {
        [] => None,
        [only] => Some(LogId::Shard(only).to_string()),
        _ => Some(format!("shards {}", list(shards))),
    };
    list(
        logs.contains(&LogId::Control)
            .then(|| LogId::Control.to_string())
            .into_iter()
            .chain(shards),
    )
}
