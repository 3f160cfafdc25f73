//! The bridge's topics, and its connections to an MQTT broker.
//!
//! An acknowledgement names a message by a number that the broker uses again. One that was sent on a later connection
//! could therefore stand for a message that is not saved. So each connection has a client of its own, and a message is
//! acknowledged only through the client that it came by.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{bail, ensure};
use rumqttc::{
    Client, ConnectReturnCode, ConnectionError, Event, MqttOptions, Outgoing, Packet, QoS,
    SubscribeReasonCode,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    MadeAt, Message,
    connections::Connections,
    journal::{Kept, Record},
    news::News,
};

/// The journal recognises only the last 32,768 messages, so the broker must never have that many to send again that are
/// saved. It may be about this many acknowledgements behind, about as many messages may be in hand, and as many more are
/// saved once their connection has gone.
pub(super) const MAX_UNACKNOWLEDGED: usize = 8192;
/// The longest that MQTT allows. A message that is over our limit would end each connection, and come again on the next.
const MAX_PACKET_BYTES: usize = (1 << 28) - 1;
const RECONNECT_AFTER: Duration = Duration::from_millis(500);

/// A filter with one `+`, which stands for the vehicle's name.
#[derive(Clone)]
pub struct Topic {
    pub filter: String,
    name_at: usize,
}

impl Topic {
    pub fn parse(filter: &str) -> anyhow::Result<Self> {
        let names = Vec::from_iter((filter.split('/').enumerate()).filter(|it| it.1 == "+"));
        let [(name_at, _)] = names[..] else {
            bail!("give one `+` where the vehicle's name is, as in fleet/+/reports")
        };
        ensure!(rumqttc::valid_filter(filter), "it is not an MQTT filter");
        ensure!(
            !filter.starts_with("$share/"),
            "a shared subscription would give one vehicle's messages to several bridges"
        );
        let filter = filter.into();
        Ok(Self { filter, name_at })
    }

    /// Each filter has its own, since a broker gives a client the messages of all that it has ever subscribed to.
    pub fn client_id(&self, gateway: &str) -> String {
        format!(
            "wrenfield-{gateway}-{:08x}",
            xxh3_64(self.filter.as_bytes()) as u32
        )
    }

    /// Whether some topic matches both.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (mut ours, mut theirs) = (self.filter.split('/'), other.filter.split('/'));
        loop {
            match (ours.next(), theirs.next()) {
                (Some("#"), _) | (_, Some("#")) | (None, None) => return true,
                (Some(one), Some(other)) if one == other || one == "+" || other == "+" => {}
                _ => return false,
            }
        }
    }

    /// One that can be published to, once it has a name.
    pub fn parse_pattern(filter: &str) -> anyhow::Result<Self> {
        ensure!(
            !filter.contains('#'),
            "it is published to, so it can have no `#`"
        );
        Self::parse(filter)
    }

    pub(super) fn of(&self, vehicle: &str) -> String {
        self.filter.replace('+', vehicle)
    }

    /// Not `rumqttc::matches`, which panics if a topic's first letter is not ASCII, and matches none that begins with `$`.
    fn matches(&self, topic: &str) -> bool {
        let mut levels = topic.split('/');
        for wanted in self.filter.split('/') {
            match (wanted, levels.next()) {
                ("#", _) => return true,
                (_, Some(level)) if wanted == "+" || wanted == level => {}
                _ => return false,
            }
        }
        levels.next().is_none()
    }

    pub(super) fn message(&self, publish: &Kept, made_at: Option<&MadeAt>) -> Message {
        let name = publish.topic.split('/').nth(self.name_at);
        Message {
            vehicle: match self.matches(&publish.topic) {
                true => (name.and_then(|it| it.parse().ok())).ok_or(Message::NO_SUCH_VEHICLE),
                false => Err("it is for another --topic that has had this --client-id"),
            },
            topic: publish.topic.clone(),
            payload: publish.payload.0.clone(),
            made: made_at.and_then(|it| it.read(&publish.topic, &publish.payload.0)),
        }
    }
}

/// A wrong address or password is an error, but once it has subscribed it waits out any outage.
pub(super) fn listen(
    mut options: MqttOptions,
    filter: &str,
    mut connections: Option<Connections>,
    tell: impl Fn(News) -> anyhow::Result<()>,
    stop: &AtomicBool,
) -> anyhow::Result<()> {
    let say = |line: &str| drop(writeln!(io::stderr(), "{line}"));
    options.set_clean_session(false).set_manual_acks(true);
    options.set_max_packet_size(MAX_PACKET_BYTES, MAX_PACKET_BYTES);
    let (mut has_subscribed, mut is_connected) = (false, false);
    while !stop.load(Relaxed) {
        let number = connections.as_mut().map_or(Ok(0), Connections::take)?;
        let (client, mut connection) = Client::new(options.clone(), MAX_UNACKNOWLEDGED);
        client.subscribe(filter, QoS::AtLeastOnce)?;
        let (client, mut has_said_goodbye) = (Arc::new(client), false);
        for event in connection.iter() {
            match event {
                Ok(Event::Incoming(Packet::Publish(it))) => tell(News::Message(it))?,
                Ok(Event::Incoming(Packet::UnsubAck(_))) => tell(News::CaughtUp)?,
                Ok(Event::Incoming(Packet::ConnAck(it))) => {
                    let has_session = it.session_present;
                    if has_subscribed && !has_session {
                        say(
                            "warning: the broker has forgotten this bridge, and any messages that it held for it",
                        );
                    }
                    tell(News::Connected(
                        Record::Connected {
                            connection: number,
                            has_session,
                        },
                        Arc::downgrade(&client),
                    ))?
                }
                Ok(Event::Incoming(Packet::SubAck(it))) => {
                    ensure!(
                        it.return_codes == [SubscribeReasonCode::Success(QoS::AtLeastOnce)],
                        "the broker will not give {filter} at QoS 1; check its access list and its max_qos"
                    );
                    (has_subscribed, is_connected) = (true, true);
                    say(&format!("subscribed to {filter}"));
                }
                // To close a socket that has unread messages resets it, and the broker then drops the acknowledgements
                // that it has yet to read. So the broker is left to close it.
                Ok(Event::Outgoing(Outgoing::Disconnect)) => has_said_goodbye = true,
                Err(_) if has_said_goodbye && stop.load(Relaxed) => return Ok(()),
                Err(_) if has_said_goodbye => break,
                Ok(_) => {}
                Err(ConnectionError::ConnectionRefused(why))
                    if why != ConnectReturnCode::ServiceUnavailable =>
                {
                    bail!(
                        "the broker refused this bridge: {why:?}; check --username and --password-file"
                    )
                }
                Err(error) => {
                    if matches!(&error, ConnectionError::Io(it) if it.kind() == io::ErrorKind::ConnectionRefused)
                    {
                        connections
                            .as_mut()
                            .map(Connections::give_back)
                            .transpose()?;
                    }
                    ensure!(has_subscribed, "cannot reach the broker: {error}");
                    if std::mem::take(&mut is_connected) {
                        say(&format!("lost the broker, and will keep trying: {error}"));
                    }
                    break;
                }
            }
        }
        drop((client, connection));
        thread::sleep(RECONNECT_AFTER);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_topic_is_matched_level_by_level() {
        for (filter, topic, matches) in [
            ("+/reports", "Ölwagen/reports", true),
            ("$aws/things/+/reports", "$aws/things/van/reports", true),
            ("fleet/+/#", "fleet/van", true),
            ("fleet/+/#", "fleet/van/door/rear", true),
            ("fleet/+/#", "fleet", false),
            ("fleet/+", "fleet/van/", false),
            ("fleet/+/door", "fleet/van/ignition", false),
            ("fleet/+", "", false),
        ] {
            let filter = Topic::parse(filter).unwrap();
            assert_eq!(filter.matches(topic), matches, "{topic}");
        }
    }
}
