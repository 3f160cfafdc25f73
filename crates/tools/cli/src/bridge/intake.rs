//! Passes the broker's messages to the saver, and acknowledges them once all that it has in hand are saved.
//!
//! MQTT acknowledges in order. So while one vehicle's messages must wait, later ones are saved but stay in hand.

use std::{
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::RecvTimeoutError,
    },
    thread,
    time::{Duration, Instant},
};

use api::gateway::Payload;
use bytes::Bytes;
use rumqttc::{Client, MqttOptions, Publish, QoS};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    MadeAt, Saver,
    deliveries::Deliveries,
    journal::{Kept, Record},
    mqtt::{MAX_UNACKNOWLEDGED, Topic, listen},
    news::News,
    redeliveries::{Delivery, Echo, Verdict},
};
use crate::signals::LOOK_FOR_SIGNALS_EVERY;

/// For the messages in hand to be saved, and again for the last acknowledgements to be sent.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// After a crash, only the ids of the messages since then can make another message pass for a repeat.
const CONFIRM_WITHIN: Duration = Duration::from_secs(1);

struct Intake<'a> {
    topic: &'a Topic,
    made_at: Option<&'a MadeAt>,
    saver: Saver,
    deliveries: Deliveries,
    link: Link,
}

/// The connection whose messages it has come to, which may have gone.
#[derive(Default)]
struct Link {
    client: Weak<Client>,
    /// Those that it has yet to acknowledge, without their contents.
    in_hand: Vec<Publish>,
    /// The acknowledgements that the broker is not known to have read.
    unread: usize,
    /// When the first of those was sent.
    unread_since: Option<Instant>,
    /// The messages that were saved after it had gone.
    orphans: usize,
    /// The next connection brings the rest of its messages again.
    is_passing_over: bool,
    /// Once those in hand are acknowledged.
    is_to_end: bool,
}

/// Ends when it is told to stop, or at a failure that only an operator can mend. A long backlog is kept in `folder`.
pub fn run(
    options: MqttOptions,
    (topic, made_at): (&Topic, Option<&MadeAt>),
    (mut saver, folder): (Saver, PathBuf),
    stop: &Arc<AtomicBool>,
) -> anyhow::Result<()> {
    saver.resume(|it| topic.message(it, made_at))?;
    saver.go_on()?;
    let (teller, deliveries) = Deliveries::new(folder);
    let (filter, connections) = (topic.filter.clone(), saver.journal.connections());
    let is_stopping = Arc::clone(stop);
    let tell = move |news| teller.tell(news);
    let listener =
        thread::spawn(move || listen(options, &filter, Some(connections), tell, &is_stopping));
    let mut intake = Intake {
        topic,
        made_at,
        saver,
        deliveries,
        link: Link::default(),
    };
    while !stop.load(Relaxed) {
        if !intake.take(stop)? {
            listener.join().expect("the listener does not panic")?;
            break;
        }
        intake.settle()?;
    }
    intake.stop()
}

impl Intake<'_> {
    /// Takes what comes next, if there is room. Says whether the listener still runs.
    fn take(&mut self, stop: &AtomicBool) -> anyhow::Result<bool> {
        let (link, deliveries) = (&mut self.link, &mut self.deliveries);
        let wait = (self.saver.next_try_in())
            .map_or(LOOK_FOR_SIGNALS_EVERY, |it| it.min(LOOK_FOR_SIGNALS_EVERY));
        deliveries.check()?;
        let is_overdue = link
            .unread_since
            .is_some_and(|it| it.elapsed() > CONFIRM_WITHIN);
        if link.unread > MAX_UNACKNOWLEDGED || is_overdue {
            if deliveries.await_broker(&link.client, stop) {
                self.saver.journal.note(Record::Confirmed)?;
            }
            (link.unread, link.unread_since) = (0, None);
        } else if link.orphans > MAX_UNACKNOWLEDGED {
            if let Some(will_come_again) = deliveries.will_come_again(wait) {
                (link.orphans, link.is_passing_over) = (0, will_come_again);
            }
        } else if link.in_hand.len().max(self.saver.waiting()) >= MAX_UNACKNOWLEDGED {
            thread::sleep(wait);
        } else {
            match deliveries.next(wait) {
                Err(RecvTimeoutError::Timeout) | Ok(News::CaughtUp) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(false),
                Ok(News::Connected(record, client)) => {
                    self.saver.journal.note(record)?;
                    *link = Link {
                        client,
                        ..Link::default()
                    };
                }
                Ok(News::Message(first)) => {
                    let batch = deliveries.batch_from(first);
                    self.pass_on(batch)?;
                }
            }
        }
        Ok(true)
    }

    fn pass_on(&mut self, batch: Vec<Publish>) -> anyhow::Result<()> {
        let (saver, link) = (&mut self.saver, &mut self.link);
        let read = |it: &Kept| self.topic.message(it, self.made_at);
        let (mut deliveries, mut new) = (Vec::new(), Vec::new());
        for mut publish in batch {
            let delivery = delivery_of(&publish);
            match saver.journal.echo(delivery) {
                None => {}
                Some(Echo::OfOneInHand) => continue,
                Some(Echo::Perhaps) => (link.is_passing_over, link.is_to_end) = (true, true),
            }
            if link.is_passing_over && publish.qos != QoS::AtMostOnce {
                saver.journal.recognise(delivery);
                continue;
            }
            deliveries.push(delivery);
            let verdict = saver.journal.judge(delivery);
            let kept = Kept {
                topic: std::mem::take(&mut publish.topic),
                payload: Payload(std::mem::replace(&mut publish.payload, Bytes::new())),
            };
            // One that is marked as retained is a copy of an earlier message, which comes with every subscription.
            if verdict != Verdict::Repeat && !publish.retain {
                if let Verdict::Doubtful(why) = verdict {
                    saver.doubts.add(&read(&kept), why);
                }
                new.push(kept);
            }
            link.in_hand.push(publish);
        }
        match deliveries.is_empty() {
            true => Ok(()),
            false => saver.take(deliveries, new, read),
        }
    }

    /// Saves what it can, and acknowledges all that is in hand if that leaves nothing.
    fn settle(&mut self) -> anyhow::Result<()> {
        self.saver.go_on()?;
        if self.saver.waiting() > 0 {
            return Ok(());
        }
        let (in_hand, link) = (std::mem::take(&mut self.link.in_hand), &mut self.link);
        let owed = in_hand
            .iter()
            .filter(|it| it.qos != QoS::AtMostOnce)
            .count();
        if link.client.strong_count() == 0 {
            link.orphans += owed;
        } else if !in_hand.is_empty() {
            self.saver.journal.note(Record::Acknowledging)?;
            self.deliveries.acknowledge(&link.client, &in_hand);
            link.unread += owed;
            link.unread_since.get_or_insert_with(Instant::now);
        }
        if std::mem::take(&mut link.is_to_end) {
            self.deliveries
                .disconnect(&std::mem::take(&mut link.client));
        }
        Ok(())
    }

    /// The journal keeps for the next bridge whatever cannot be saved soon.
    fn stop(mut self) -> anyhow::Result<()> {
        let began = Instant::now();
        while let Some(wait) = self
            .saver
            .next_try_in()
            .filter(|_| began.elapsed() < STOP_TIMEOUT)
        {
            thread::sleep(wait);
            self.settle()?;
        }
        // The listener ends once the broker has read this, and so the acknowledgements before it.
        let is_connected = self.link.client.strong_count() > 0;
        self.deliveries.disconnect(&self.link.client);
        loop {
            match self.deliveries.next(STOP_TIMEOUT) {
                Ok(News::Connected(record, client)) => {
                    self.saver.journal.note(record)?;
                    self.deliveries.disconnect(&client);
                }
                Ok(News::Message(it)) => self.saver.journal.recognise(delivery_of(&it)),
                Ok(News::CaughtUp) => {}
                Err(RecvTimeoutError::Disconnected) if is_connected => {
                    break self.saver.journal.note(Record::Confirmed)?;
                }
                Err(_) => break,
            }
        }
        self.saver.journal.compact()
    }
}

fn delivery_of(publish: &Publish) -> Delivery {
    Delivery {
        id: publish.pkid,
        hash: xxh3_64_with_seed(&publish.payload, xxh3_64(publish.topic.as_bytes())),
        is_dup: publish.dup,
    }
}
