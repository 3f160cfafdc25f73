//! What the kernel knows of one TCP connection's path, and of its congestion window.

use std::{io, time::Duration};

use mio::net::TcpStream;

/// `TCP_CA_Open`: nothing that it has sent is thought to be lost.
const NOTHING_LOST: u8 = 0;
/// The longest that Linux usually holds back an ack.
const ACK_DELAY: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Default)]
pub struct Window {
    /// How many bytes would leave at once, and not be held up behind a known loss.
    pub room: usize,
    /// All that it has sent has been acknowledged.
    pub is_idle: bool,
    /// Its sender has more for it than its socket will take. The kernel does not say, so the link does.
    pub is_overfull: bool,
    /// The packets that have carried bytes. It wraps.
    pub packets: u32,
    /// Since the connection began, less those that the peer has said were needless. A peer that is only late causes many.
    pub retransmissions: u32,
    /// Its last packet timed out, and nothing has been acknowledged since.
    pub has_timed_out: bool,
    /// Smoothed, and less what delayed acks may have added.
    pub round_trip: Duration,
    /// The least single round trip of the last few minutes.
    pub distance: Duration,
}

impl Window {
    pub fn of(socket: &TcpStream) -> io::Result<Self> {
        let info = host::tcp::info(socket)?;
        let packets = match info.tcpi_ca_state == NOTHING_LOST || info.tcpi_unacked == 0 {
            true => info.tcpi_snd_cwnd.saturating_sub(info.tcpi_unacked),
            false => 0,
        };
        let [smoothed, distance] = [info.tcpi_rtt, info.tcpi_min_rtt.min(info.tcpi_rtt)]
            .map(|us| Duration::from_micros(us.into()));
        Ok(Self {
            room: packets as usize * info.tcpi_snd_mss as usize,
            is_idle: info.tcpi_unacked == 0,
            is_overfull: false,
            packets: info.tcpi_data_segs_out,
            retransmissions: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups),
            has_timed_out: info.tcpi_retransmits > 0,
            round_trip: smoothed.saturating_sub(ACK_DELAY).max(distance),
            distance,
        })
    }
}
