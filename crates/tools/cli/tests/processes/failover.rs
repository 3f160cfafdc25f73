//! A leader's failure is the servers' business: the vehicle here sends each packet only once.

use rustix::process::Signal;

use crate::rig::{Group, signal, wait_for};

#[test]
fn a_report_sent_once_as_its_leader_fails_is_acknowledged_by_the_next() {
    for how in [Signal::KILL, Signal::STOP] {
        let group = Group::new();
        let mut van = group.enroll("van");
        let shard = format!("/shards/{}", van.vehicle.session().prefix().root());
        let leader = group.wait_until_healthy().pointer(&shard).unwrap()["leader"]
            .as_u64()
            .unwrap() as u16;
        // The one server that holds no replica of the shard, and so must be told of the election.
        let receiver = group.server(
            (1..=6)
                .find(|id| !group.voters(&shard).contains(id))
                .unwrap(),
        );
        van.report(receiver);
        let (packet, pid) = (
            van.capture(),
            group.pids()["servers"][leader.to_string()]
                .as_u64()
                .unwrap() as u32,
        );

        signal(pid, how);
        van.send(receiver, &packet.bytes);
        let ack = wait_for("an ack", || packet.open(&van.receive()?));

        assert!(
            matches!(ack.outcome, wire::Outcome::Saved { .. }),
            "after {how:?}: {:?}",
            ack.outcome
        );
        assert_eq!(group.query("van"), van.reports);
        if how == Signal::STOP {
            signal(pid, Signal::CONT);
        }
    }
}
