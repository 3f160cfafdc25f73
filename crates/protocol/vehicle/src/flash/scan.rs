//! What one pass over the flash finds at boot. It is believed only once another pass has found the same.

use wire::{Position, VehicleCertificate};

use super::{
    Flash, FlashError,
    checkpoint::{self, Checkpoint, Checkpoints, NO_DOUBT},
    record::{Kind, Place, Records, Tail},
};

/// The fields are those of [`FlashOutbox`](super::FlashOutbox).
#[derive(Clone, Copy, PartialEq)]
pub struct Scan {
    pub checkpoints: Checkpoints,
    pub state: Checkpoint,
    pub back: u64,
    pub head: Place,
    pub is_head_erased: bool,
    pub front_hint: Place,
}

impl Scan {
    #[inline(never)] // Its buffers must not be on the stack while the caller builds a vehicle.
    pub fn of(
        records: &Records<impl Flash>,
        owner: &VehicleCertificate,
    ) -> Result<Self, FlashError> {
        let (checkpoints, saved) = Checkpoints::load(records)?;
        let (session, enrolment) = (
            owner.session,
            *owner.signature.first_chunk().expect("it is 64 bytes"),
        );
        let blank = Checkpoint {
            session,
            enrolment,
            front: 0,
            doubtful_from: NO_DOUBT,
            lost_reports: 0,
            renumberings: 0,
            unchecked_reports: 0,
            position: None,
            handshake_key: None,
            clock: Default::default(),
        };
        let state = match saved {
            Some(saved) if saved.session != session => {
                return Err(FlashError::OtherSession(saved.session));
            }
            // New credentials bring their own key, and may be of another group.
            Some(saved) if saved.enrolment != enrolment => Checkpoint {
                enrolment,
                handshake_key: None,
                ..saved
            },
            saved => saved.unwrap_or(blank),
        };
        let head = Place::default();
        let mut scan = Self {
            checkpoints,
            state,
            back: 0,
            head,
            is_head_erased: false,
            front_hint: head,
        };
        scan.find_head(records);
        let lacks_front = scan.find_front(records);
        // A boot that misread has erased a stake, where an earlier release may have left its newest reports.
        if saved.is_some() && !checkpoints.are_current && records.shows_a_proof() {
            scan.state.lost_reports = scan.state.lost_reports.saturating_add(1);
        }
        // Reports may have been sent with no room to store their position, or a proof may have erased the only copy of it.
        let may_be_stale = || {
            !records.has_spare()
                && scan.back > scan.state.front
                && checkpoints.is_single()
                && records.shows_a_proof()
        };
        let was_cramped = || match lacks_front {
            true => checkpoints.may_have_been_cramped(records),
            false => checkpoints.are_cramped(records),
        };
        if scan.state.position.is_none() && (was_cramped() || may_be_stale()) {
            scan.state.position = Some(Position::default());
            scan.state.doubtful_from = scan.state.front;
        }
        Ok(scan)
    }

    /// Finds the newest record, and on the way the latest mark.
    fn find_head(&mut self, records: &Records<impl Flash>) {
        let (mut newest, buffer) = (None, &mut [0; _]);
        for sector in 0..records.geometry.sectors {
            let mut first = None;
            for record in records
                .in_sector(sector)
                .take_while(|record| record.kind != Kind::Checkpoint)
            {
                if record.kind == Kind::Mark
                    && record.serial > self.state.front
                    && let Some(position) = records
                        .body(&record, buffer)
                        .and_then(checkpoint::position_in)
                {
                    (self.state.front, self.state.position) = (record.serial, Some(position));
                }
                // A start that a power cut tore cannot say which sectors were passed over, so its sector is begun again.
                if record.kind == Kind::Start
                    && records.body(&record, buffer).is_none()
                    && records.tail(record.end) == Tail::Erased
                {
                    break;
                }
                // Of two sectors that end at the same serial, the newer began at the higher.
                let back = record.serial + u64::from(record.kind == Kind::Report);
                let age = Some((back, *first.get_or_insert(record.serial)));
                if age >= newest {
                    (newest, self.back, self.head) = (age, back, record.end);
                }
            }
        }
        if newest.is_some() {
            let tail = records.tail(self.head);
            self.is_head_erased = tail == Tail::Erased;
            self.back += u64::from(tail == Tail::Destroyed);
        }
        self.back = self.back.max(self.state.front);
    }

    /// Going on round the ring from the head, the first report that is held is the oldest. Says whether any before it are gone.
    fn find_front(&mut self, records: &Records<impl Flash>) -> bool {
        let front = self.state.front;
        let oldest = (self.back > front).then(|| {
            let mut ring = records.all_after(self.head.sector);
            ring.find(|record| record.kind == Kind::Report && record.serial >= front)
        });
        let oldest = oldest.flatten();
        self.front_hint = oldest.map_or(self.head, |record| record.place);
        // With every checkpoint and mark gone, the reports that remain are all there is to go by.
        if self.checkpoints.durable_front.is_none() && self.state.position.is_none() {
            self.state.front = oldest.map_or(self.back, |record| record.serial);
            // Some may have been saved, so only a group that has none may take them without a renumbering.
            if oldest.is_some() {
                self.state.position = Some(Position::default());
                self.state.doubtful_from = self.state.front;
            }
        }
        oldest.is_some_and(|record| record.serial > front)
    }
}
