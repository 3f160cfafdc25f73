//! Numbers, lists and tables, as people like to read them.

use std::time::Duration;

pub use orders::text::{list, logs, servers};

/// `1,234,567`
pub fn number(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", self::number(number / 1000), number % 1000),
    }
}

/// `1 report`, `1,200 reports`
pub fn count(count: impl TryInto<u64>, noun: &str) -> String {
    let count = count.try_into().unwrap_or(u64::MAX);
    format!(
        "{} {noun}{}",
        number(count),
        if count == 1 { "" } else { "s" }
    )
}

/// `512 B`, `3.4 GiB`
pub fn bytes(bytes: u64) -> String {
    let units = [
        (1 << 40, "TiB"),
        (1 << 30, "GiB"),
        (1 << 20, "MiB"),
        (1 << 10, "KiB"),
    ];
    match units
        .into_iter()
        .find(|(size, _): &(u64, _)| bytes >= *size)
    {
        Some((size, unit)) => format!("{:.1} {unit}", bytes as f64 / size as f64),
        None => format!("{bytes} B"),
    }
}

/// In the largest unit of which there are at least two.
pub fn span(span: Duration) -> String {
    let ms = span.as_millis();
    let units = [
        (86_400_000, "days"),
        (3_600_000, "h"),
        (60_000, "min"),
        (1000, "s"),
    ];
    let (size, unit) = units
        .into_iter()
        .find(|(size, _)| ms >= 2 * size)
        .unwrap_or((1, "ms"));
    format!("{} {unit}", ms / size)
}

/// Its name or, if it has none, its session id. Every command takes either.
pub fn vehicle(session: wire::SessionId, name: &Option<api::Name>) -> String {
    name.as_ref()
        .map_or(session.to_string(), ToString::to_string)
}

/// Each column is as wide as its widest cell. One whose heading starts with `>` is set to the right.
pub fn table<const N: usize>(headings: [&str; N], rows: &[[String; N]]) -> String {
    let titles = headings.map(|heading| heading.trim_start_matches('>').to_owned());
    let lines = || [&titles].into_iter().chain(rows);
    let widths: [_; N] = std::array::from_fn(|column| {
        lines()
            .map(|line| line[column].chars().count())
            .max()
            .unwrap_or(0)
    });
    let set = |line: &[String; N]| {
        let cell = |((cell, width), heading): ((&String, usize), &str)| {
            if heading.starts_with('>') {
                format!("{cell:>width$}  ")
            } else {
                format!("{cell:width$}  ")
            }
        };
        line.iter()
            .zip(widths)
            .zip(headings)
            .map(cell)
            .collect::<String>()
            .trim_end()
            .to_owned()
            + "\n"
    };
    lines().map(set).collect()
}

#[cfg(test)]
mod tests {
    use directory::LogId;
    use wire::ShardId;

    use super::*;

    #[test]
    fn numbers_and_lists_read_as_english() {
        assert_eq!(
            [count(1, "site"), count(2_000_005, "site")],
            ["1 site", "2,000,005 sites"]
        );
        assert_eq!(
            [1999, 2000, 7_200_000].map(Duration::from_millis).map(span),
            ["1999 ms", "2 s", "2 h"]
        );
        assert_eq!(list(1..=480), "1, 2, 3, 4, 5, 6, 7 and 473 more");
        let waiting = [
            LogId::Shard(ShardId(3)),
            LogId::Control,
            LogId::Shard(ShardId(4)),
        ];
        assert_eq!(logs(&waiting), "the control group and shards 3 and 4");
    }
}
