//! Erased reports are given by no call, before their purge or after it, and each call says that they are erased.

use directory::Archive;
use keys::WallTime;
use server::Missing;

use super::{
    between::{all_of, between},
    latest::{drive, missing},
    *,
};

#[test]
fn neither_the_list_nor_a_span_gives_an_erased_report_from_memory_a_segment_or_an_ancestor() {
    let mut world = reporting(15);
    world.set_archive(Archive::new("lake".into(), 8));
    drive(&mut world, 0, 10);
    split(&mut world, 0);
    drive(&mut world, 1, 10);
    drive(&mut world, 2, 10);
    let before = [0, 1, 2, 3].map(|vehicle| all_of(&mut world, vehicle));
    (0..4).for_each(|vehicle| world.erase(vehicle));
    carry_out(&mut world, Request::Flush);
    // Only this one reports again.
    drive(&mut world, 3, 10);
    let later = all_of(&mut world, 3);
    assert_eq!(later[0].seq, before[3].len() as u64);

    for is_purged in [false, true] {
        if is_purged {
            world.erase_now(0);
            (1..4).for_each(|nth| {
                world.command(Request::Purge {
                    session: world.session_of(nth),
                })
            });
            carry_out(&mut world, Request::Flush);
            assert_eq!(world.trace_of(1, before[1].len() as u64), None);
        }
        let expected = (0..VEHICLES).map(|nth| (nth < 3).then_some(Missing::Erased));
        assert_eq!(missing(&mut world), Vec::from_iter(expected));
        for (vehicle, reports) in before.iter().enumerate() {
            for report in [&reports[1], reports.last().unwrap()] {
                let (since, until) = (report.received, WallTime(report.received.0 + 1));
                assert_eq!(
                    between(&mut world, vehicle, since, until),
                    (vec![], true),
                    "{vehicle}"
                );
            }
        }
        let never = WallTime(u64::MAX);
        assert_eq!(
            between(&mut world, 3, before[3][1].received, never),
            (later.clone(), true)
        );
        assert_eq!(
            between(&mut world, 3, later[15].received, never),
            (later[15..].to_vec(), false)
        );
    }
}
