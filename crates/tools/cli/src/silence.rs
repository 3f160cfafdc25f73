//! Why a vehicle that has reported before is saving nothing now, by what has come from it since.

use std::time::Duration;

use api::{Summary, WallTime};

/// Copies of a packet, and a retry or two, follow a report without anything being wrong.
const STRAGGLERS_FOR: Duration = Duration::from_secs(5);
/// With nothing else to go on, a shorter silence is not worth a remark.
const USUAL: Duration = Duration::from_secs(60);

/// Its last report was saved at `heard`. `None` if there is nothing to explain.
pub fn explain(summary: &Summary, heard: WallTime, now: WallTime) -> Option<&'static str> {
    if summary.revoked {
        return None;
    }
    let idle = |is_repeat| {
        let packet = summary.last_idle_packet?;
        (packet.is_repeat == is_repeat).then_some(packet.at)
    };
    // Of two in one millisecond, the later in this list wins.
    let signs = [
        (
            summary.last_welcome.map(|(at, _)| at),
            "a hello has been accepted since, and no report has followed. Is something dropping the group's replies?",
        ),
        (
            idle(false),
            "it has been in touch since, but no report has come. It may be parked, or something may drop its larger packets",
        ),
        (
            idle(true),
            "it has since sent reports that were saved already. Is something dropping the group's acks?",
        ),
        (
            summary.last_refusal.map(|it| it.at),
            "it has been refused since: see its last refusal",
        ),
    ];
    let latest = (signs.into_iter())
        .filter_map(|(at, meaning)| Some((at?, meaning)))
        .filter(|(at, _)| at.since(heard) >= STRAGGLERS_FOR)
        .max_by_key(|(at, _)| *at);
    let nothing = match summary.has_a_gateway {
        true => "its gateway has saved nothing for it since. Look there",
        false => {
            "nothing is known to have come since. It may be switched off, out of coverage or blocked, or its shard's \
             leader may have forgotten"
        }
    };
    (latest.map(|(_, meaning)| meaning)).or((now.since(heard) >= USUAL).then_some(nothing))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Of a vehicle that was last heard at 0.
    fn said(now_ms: u64, known: Value) -> &'static str {
        let mut summary =
            json!({"reports": 1, "erased": 0, "connected": true, "revoked": false, "supports": 0});
        (summary.as_object_mut().unwrap()).extend(known.as_object().unwrap().clone());
        let summary = serde_json::from_value(summary).unwrap();
        explain(&summary, WallTime(0), WallTime(now_ms)).unwrap_or("no remark")
    }

    #[test]
    fn the_latest_sign_explains_a_silence_and_a_straggler_explains_nothing() {
        let idle = |is_repeat, at| json!({"is_repeat": is_repeat, "at": at, "via": 1});
        let refusal = json!({"why": "expired", "at": 8000, "via": 1});
        for (now_ms, known, words) in [
            (
                9000,
                json!({"last_idle_packet": idle(true, 300)}),
                "no remark",
            ),
            (
                90_000,
                json!({"last_idle_packet": idle(true, 300)}),
                "nothing is known",
            ),
            (90_000, json!({"has_a_gateway": true}), "its gateway"),
            (90_000, json!({"revoked": true}), "no remark"),
            (
                9000,
                json!({"last_refusal": refusal, "last_idle_packet": idle(true, 7000)}),
                "refused",
            ),
            (
                9000,
                json!({"last_refusal": refusal, "last_welcome": [8500, 1]}),
                "replies",
            ),
            (
                9000,
                json!({"last_idle_packet": idle(false, 8600), "last_welcome": [8500, 1]}),
                "parked",
            ),
        ] {
            let said = said(now_ms, known);
            assert!(said.contains(words), "{said}, and not {words}");
        }
    }
}
