//! The counts of what a server has received, sent and refused.

use prometheus::{CounterVec, Opts};
use server::Dropped;

use super::page::{Page, word};

impl Page {
    pub fn traffic(
        &self,
        api::Counters {
            server,
            socket,
            peers,
            turns,
            ..
        }: &api::Counters,
    ) {
        self.counter(
            "core_wait_seconds_total",
            "For how long the loop had work and no core, as when its host steals time.",
            server.waited_for_core.as_secs_f64(),
        );
        for (name, help, count) in [
            (
                "datagrams_total",
                "From vehicles, or from anyone else.",
                server.datagrams,
            ),
            (
                "acks_total",
                "Acks that said saved, now or already.",
                server.acks,
            ),
            (
                "reports_saved_total",
                "Reports that were saved by way of this server.",
                server.reports_saved,
            ),
            (
                "handshakes_total",
                "Welcomes that carried a key.",
                server.handshakes,
            ),
            (
                "elections_total",
                "Elections that this server won in place of a leader that did not hand over.",
                server.elections,
            ),
            (
                "needless_elections_total",
                "Those of them whose former leader turned out to be less than a second late.",
                server.needless_elections,
            ),
            (
                "appends_relayed_total",
                "Appends that this server passed on to the other voter of its site.",
                server.appends_relayed,
            ),
            (
                "light_voter_wakes_total",
                "Times that a shard led from here went back to sending reports to its light voters.",
                server.light_voter_wakes,
            ),
            (
                "replies_dropped_total",
                "Replies that the kernel would not take.",
                socket.replies_dropped,
            ),
            (
                "entries_proposed_total",
                "By the shards that it leads.",
                server.entries_proposed,
            ),
            (
                "queries_total",
                "That callers asked of it, pages of the feed included.",
                server.queries,
            ),
            (
                "queries_refused_total",
                "Those that it told to retry because there were too many.",
                server.queries_refused,
            ),
            ("turns_total", "Of the loop.", *turns),
            ("peer_dials_total", "Connections begun.", peers.dials),
            (
                "peers_refused_total",
                "Callers that were not servers of this group.",
                peers.refused,
            ),
            (
                "peer_frames_sent_total",
                "To other servers.",
                peers.messages_sent,
            ),
            (
                "peer_frames_dropped_total",
                "For a peer that was slow or out of reach.",
                peers.messages_dropped,
            ),
            ("peer_sent_bytes_total", "In frames.", peers.bytes_sent),
            (
                "peer_received_bytes_total",
                "In frames.",
                peers.bytes_received,
            ),
        ] {
            self.counter(name, help, count as f64);
        }
        let help = "Frames that it sent to other sites, and copies that it asked of them.";
        let between_sites = self.add(CounterVec::new(
            Opts::new("between_sites_bytes_total", help),
            &["purpose"],
        ));
        for purpose in api::Purpose::ALL {
            let bytes = server.bytes_between_sites[purpose];
            (between_sites.with_label_values(&[&word(&purpose)])).inc_by(bytes as f64);
        }
        self.gauge(
            "peers_connected",
            "Peers with an open connection.",
            peers.connected as f64,
        );

        // A series that first appears above zero hides its first rise from `rate`, so the reasons that
        // alerts watch are there from the start.
        let watched = [
            Dropped::Busy,
            Dropped::DiskFull,
            Dropped::Unanswered,
            Dropped::NotReady,
            Dropped::BadFrame,
            Dropped::InvalidDirectory,
            Dropped::InvalidEntry,
        ]
        .map(|reason| (word(&reason), 0));
        let by_server = server
            .dropped
            .iter()
            .map(|(reason, &count)| (word(reason), count));
        let by_socket = [
            ("not_from_router", socket.not_from_router),
            ("bad_proxy_header", socket.bad_proxy_header),
        ];
        let dropped = CounterVec::new(
            Opts::new("dropped_total", "Input that saved nothing."),
            &["reason"],
        );
        let dropped = self.add(dropped);
        for (reason, count) in by_server
            .chain(watched)
            .chain(by_socket.map(|(why, count)| (why.into(), count)))
        {
            dropped.with_label_values(&[&reason]).inc_by(count as f64);
        }
        let help = "Commands that have entered each state, in the shards that it leads.";
        let commands = self.add(CounterVec::new(
            Opts::new("commands_total", help),
            &["state"],
        ));
        for state in server::mail::State::ALL {
            let count = server.commands.get(&state).copied().unwrap_or(0);
            (commands.with_label_values(&[&word(&state)])).inc_by(count as f64);
        }
    }
}
