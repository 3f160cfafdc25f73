//! Takes messages from an MQTT broker, and acknowledges each only once it has been saved.
//!
//! An acknowledgement names a message by a number that the broker uses again. One that was sent on a later connection
//! could therefore stand for a message that is not saved. So each connection has a client of its own, and a message is
//! acknowledged only through the client that it came by.

use std::{
    io::{self, Write},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::RecvTimeoutError,
    },
    thread,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use api::gateway::Payload;
use rumqttc::{
    Client, ConnectReturnCode, ConnectionError, Event, MqttOptions, Outgoing, Packet, Publish, QoS,
    SubscribeReasonCode,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    MadeAt, Message, Saver,
    connections::Connections,
    deliveries::{Deliveries, News},
    journal::{Kept, Record},
    redeliveries::{Delivery, Verdict},
};
use crate::signals::LOOK_FOR_SIGNALS_EVERY;

/// The journal recognises only the last 32,768 messages, so the broker must never have that many to send again that are
/// saved. It may be about this many acknowledgements behind, and about as many messages are saved once their connection has gone.
const MAX_UNACKNOWLEDGED: usize = 8192;
/// The longest that MQTT allows. A message that is over our limit would end each connection, and come again on the next.
const MAX_PACKET_BYTES: usize = (1 << 28) - 1;
const RECONNECT_AFTER: Duration = Duration::from_millis(500);
/// For the last acknowledgements to be sent.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// A filter with one `+`, which stands for the vehicle's name.
#[derive(Clone)]
pub struct Topic {
    pub(super) filter: String,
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

/// Ends when it is told to stop, or at a failure that only an operator can mend.
pub fn run(
    options: MqttOptions,
    (topic, made_at): (&Topic, Option<&MadeAt>),
    mut saver: Saver,
    stop: &Arc<AtomicBool>,
) -> anyhow::Result<()> {
    let read = |it: &Kept| topic.message(it, made_at);
    saver.finish_earlier_batch(read)?;
    let (sender, mut deliveries) = Deliveries::new();
    let (filter, connections) = (topic.filter.clone(), saver.journal.connections());
    let is_stopping = Arc::clone(stop);
    let tell = move |news| sender.send(news).ok().context("the bridge has stopped");
    let listener =
        thread::spawn(move || listen(options, &filter, Some(connections), tell, &is_stopping));
    // `orphans` counts the messages that were saved after their connection had gone.
    let (mut client, mut orphans, mut is_passing_over) = (Weak::new(), 0, false);
    // The acknowledgements that the broker is not known to have read.
    let mut unread = 0;
    while !stop.load(Relaxed) {
        if unread > MAX_UNACKNOWLEDGED {
            deliveries.await_broker(&client, stop);
            unread = 0;
            continue;
        }
        if orphans > MAX_UNACKNOWLEDGED {
            let Some(will_come_again) = deliveries.will_come_again(LOOK_FOR_SIGNALS_EVERY) else {
                continue;
            };
            (orphans, is_passing_over) = (0, will_come_again);
        }
        match deliveries.next(LOOK_FOR_SIGNALS_EVERY) {
            Err(RecvTimeoutError::Timeout) | Ok(News::CaughtUp) => {}
            Err(RecvTimeoutError::Disconnected) => {
                listener.join().expect("the listener does not panic")?;
                break;
            }
            Ok(News::Connected(record, its_client)) => {
                saver.journal.note(record)?;
                (client, orphans, is_passing_over) = (its_client, 0, false);
            }
            Ok(News::Message(first)) => {
                let mut batch = deliveries.batch_from(first);
                for it in batch.extract_if(.., |it| is_passing_over && it.qos != QoS::AtMostOnce) {
                    saver.journal.recognise(delivery_of(&it));
                }
                pass_on(&batch, read, &mut saver)?;
                let owed = batch.iter().filter(|it| it.qos != QoS::AtMostOnce).count();
                if client.strong_count() > 0 {
                    saver.journal.note(Record::Acknowledging)?;
                    deliveries.acknowledge(&client, &batch);
                    unread += owed;
                } else {
                    orphans += owed;
                }
            }
        }
    }
    // The listener ends once the broker has read this, and so the acknowledgements before it.
    let disconnect = |client: &Client| Ok(client.try_disconnect()?);
    deliveries.send(&client, disconnect);
    while let Ok(news) = deliveries.next(STOP_TIMEOUT) {
        match news {
            News::Connected(record, client) => {
                saver.journal.note(record)?;
                deliveries.send(&client, disconnect);
            }
            News::Message(it) => saver.journal.recognise(delivery_of(&it)),
            News::CaughtUp => {}
        }
    }
    saver.journal.compact()
}

fn delivery_of(publish: &Publish) -> Delivery {
    Delivery {
        id: publish.pkid,
        hash: xxh3_64_with_seed(&publish.payload, xxh3_64(publish.topic.as_bytes())),
        is_dup: publish.dup,
    }
}

/// Once this returns, the whole batch may be acknowledged.
fn pass_on(
    batch: &[Publish],
    read: impl Fn(&Kept) -> Message,
    saver: &mut Saver,
) -> anyhow::Result<()> {
    let (mut deliveries, mut new) = (Vec::new(), Vec::new());
    for publish in batch {
        let delivery = delivery_of(publish);
        deliveries.push(delivery);
        let verdict = saver.journal.judge(delivery);
        // One that is marked as retained is a copy of an earlier message, which comes with every subscription.
        if verdict == Verdict::Repeat || publish.retain {
            continue;
        }
        let kept = Kept {
            topic: publish.topic.clone(),
            payload: Payload(publish.payload.clone()),
        };
        if let Verdict::Doubtful(why) = verdict {
            saver.doubts.add(&read(&kept), why);
        }
        new.push(kept);
    }
    saver.doubts.sync()?;
    saver.journal.note(Record::Took(deliveries, new))?;
    saver.save(read)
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
    let (mut has_subscribed, mut is_connected, mut has_said_goodbye) = (false, false, false);
    while !stop.load(Relaxed) {
        let number = connections.as_mut().map_or(Ok(0), Connections::take)?;
        let (client, mut connection) = Client::new(options.clone(), MAX_UNACKNOWLEDGED);
        client.subscribe(filter, QoS::AtLeastOnce)?;
        let client = Arc::new(client);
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
                Err(_) if has_said_goodbye => return Ok(()),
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
