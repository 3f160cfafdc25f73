//! One lane's producer. Each transaction holds some reports, and the cursors that follow them.

use std::{
    mem,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use anyhow::{anyhow, ensure};
use rdkafka::{
    ClientConfig, ClientContext, Message,
    error::{KafkaError, RDKafkaErrorCode},
    producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer},
};

use crate::{
    TIMEOUT,
    cursors::{self, CursorLog},
    failure::{self, Permanent},
};

const POLL: Duration = Duration::from_millis(2);

pub struct Transactions<'a> {
    producer: ThreadedProducer<Listener>,
    log: CursorLog<'a>,
    is_open: bool,
}

/// Hears from librdkafka, on a thread of its own.
struct Listener {
    lane: i32,
    /// From then on the brokers know something of this helper that a restart could make them forget.
    has_producer_id: AtomicBool,
    /// The offset of the first record to be delivered, which is the one that takes over the lane.
    mark: OnceLock<i64>,
}

impl ClientContext for Listener {
    /// Brokers that have all restarted may have lost what they acknowledged, so we go by what they then have and
    /// not by what we sent. That cannot wait for the main thread: librdkafka would carry on as soon as it reconnected.
    fn error(&self, error: KafkaError, reason: &str) {
        let code = error.rdkafka_error_code();
        // librdkafka gives the same code when a connection breaks amid the exchange, and then quotes an error of its own.
        if code == Some(RDKafkaErrorCode::Authentication) && !reason.contains("Local: ") {
            let refusal = Permanent(format!("{reason}; check the sasl.* lines of --properties"));
            failure::exit(self.lane, &anyhow!(refusal));
        } else if code != Some(RDKafkaErrorCode::AllBrokersDown) {
            // A step that fails says only that it timed out.
            failure::note(reason);
        } else if self.has_producer_id.load(SeqCst) {
            failure::exit(self.lane, &anyhow!("no broker is in reach"));
        }
    }
}

impl ProducerContext for Listener {
    type DeliveryOpaque = ();

    /// librdkafka refuses to commit after a record that was not delivered, but does not say why.
    fn delivery(&self, result: &DeliveryResult<'_>, (): ()) {
        match result {
            Ok(record) => _ = self.mark.get_or_init(|| record.offset()),
            Err((error, _)) if failure::is_a_wrong_setting(error) => {
                failure::exit(self.lane, &error.clone().into())
            }
            Err(_) => {}
        }
    }
}

impl<'a> Transactions<'a> {
    pub fn new(settings: &ClientConfig, log: &CursorLog<'a>) -> anyhow::Result<Self> {
        let listener = Listener {
            lane: log.partition,
            has_producer_id: AtomicBool::new(false),
            mark: OnceLock::new(),
        };
        // Whoever writes these cursors has this id, so there is only ever one such writer.
        let id = format!("{}-{}", log.topic, log.partition);
        let mut settings = settings.clone();
        settings
            .set("transactional.id", id)
            .set("delivery.report.only.error", "false");
        Ok(Self {
            producer: settings.create_with_context(listener)?,
            log: *log,
            is_open: false,
        })
    }

    /// Gives the number of replicas that the topic has.
    pub fn ensure_exists(&self, topic: &str, has_existed: bool) -> anyhow::Result<usize> {
        let known = self
            .producer
            .client()
            .fetch_metadata(Some(topic), TIMEOUT)?;
        match known
            .topics()
            .iter()
            .find_map(|it| it.error())
            .map(Into::into)
        {
            None => Ok(cursors::replicas_in(&known)),
            // Brokers say this for a while after they start.
            Some(RDKafkaErrorCode::UnknownTopicOrPartition) if has_existed => Err(anyhow!(
                "the brokers no longer know the topic {topic} (if it was deleted, restart the sink)"
            )),
            Some(RDKafkaErrorCode::UnknownTopicOrPartition) => Err(anyhow!(Permanent(format!(
                "there is no topic {topic}; create it, with as many partitions as its consumers will need"
            )))),
            Some(code) => Err(KafkaError::MetadataFetch(code).into()),
        }
    }

    /// Fences the lane's last producer, and settles its open transaction. Gives the offset of a record that comes
    /// after all that it ever committed.
    pub fn take_over(&mut self, sink: &str) -> anyhow::Result<i64> {
        self.producer.init_transactions(TIMEOUT)?;
        let listener = self.producer.context();
        listener.has_producer_id.store(true, SeqCst);
        self.commit_with(cursors::TAKEOVER_KEY, sink)?;
        let mark = self.producer.context().mark.get();
        let mark = *mark.expect("a record that has been committed has been delivered");
        // A broker may answer a repeated request without saying where the record went.
        ensure!(mark >= 0, "the broker gave no offset for a record");
        Ok(mark)
    }

    pub fn add(&mut self, topic: &str, key: &str, value: &str) -> anyhow::Result<()> {
        self.send(BaseRecord::to(topic).key(key).payload(value))
    }

    pub fn commit(&mut self, cursors: &str) -> anyhow::Result<()> {
        self.commit_with(cursors::KEY, cursors)
    }

    /// An open transaction would hold up consumers until the broker ended it.
    pub fn close(self) -> anyhow::Result<()> {
        if self.is_open {
            self.flush()?;
            self.producer.abort_transaction(TIMEOUT)?;
        }
        Ok(())
    }

    fn commit_with(&mut self, key: &str, value: &str) -> anyhow::Result<()> {
        let record = BaseRecord::to(self.log.topic).partition(self.log.partition);
        self.send(record.key(key).payload(value))?;
        self.flush()?;
        self.producer.commit_transaction(TIMEOUT)?;
        self.is_open = false;
        Ok(())
    }

    fn flush(&self) -> anyhow::Result<()> {
        let (mut waiting, mut deadline) = (i32::MAX, Instant::now());
        // One long flush would look only every 100 ms.
        while self.producer.flush(POLL).is_err() {
            if mem::replace(&mut waiting, self.producer.in_flight_count()) > waiting {
                deadline = Instant::now() + TIMEOUT;
            }
            ensure!(Instant::now() < deadline, "the brokers do not answer");
        }
        Ok(())
    }

    /// It waits while librdkafka's queue is full, and the sink then stops reading the feed.
    fn send(&mut self, mut record: BaseRecord<'_, str, str>) -> anyhow::Result<()> {
        if !self.is_open {
            self.producer.begin_transaction()?;
            self.is_open = true;
        }
        let mut deadline = None;
        loop {
            match self.producer.send(record) {
                Ok(()) => return Ok(()),
                Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), unsent)) => {
                    let deadline = *deadline.get_or_insert_with(|| Instant::now() + TIMEOUT);
                    ensure!(Instant::now() < deadline, "the brokers do not answer");
                    self.producer.poll(POLL);
                    record = unsent;
                }
                // This says only that the transaction is in a bad state. Asking to abort it says if we were fenced.
                Err((error, _)) => {
                    self.producer.abort_transaction(TIMEOUT)?;
                    return Err(error.into());
                }
            }
        }
    }
}
