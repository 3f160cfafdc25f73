//! What holds for the whole run, against which each vehicle's history is read.

use std::{ops::Range, time::Duration};

use workload::{ServerName, Timeline, Workload};

use crate::{
    copies::Copies,
    record::{Lead, Note, Record, Time, Unreadable},
};

/// Reports are still "disturbed" for this long after the router has caught up with an event's last change.
const SETTLING: Duration = Duration::from_secs(10);

pub(crate) struct RunContext<'a> {
    pub(crate) workload: &'a Workload,
    pub(crate) timeline: Timeline,
    pub(crate) notes: &'a [Note],
    pub(crate) zero: Time,
    /// When the drain ended. A later ack does not count.
    pub(crate) end: Time,
    /// Whether one driver founded the group and ran the whole fleet.
    pub(crate) founded: bool,
    /// For each run of the timeline, from its start to its last change.
    pub(crate) spans: Vec<Range<Time>>,
    /// For each forced rekey, from when it was issued to when it succeeded.
    pub(crate) rekeys: Vec<Range<Time>>,
    pub(crate) surveys: Vec<Survey<'a>>,
    /// In order of time.
    pub(crate) leaders: Vec<(Time, &'a [Lead])>,
    /// In order, and apart from each other.
    disturbed: Vec<Range<Time>>,
    pub(crate) copies: Copies,
}

pub(crate) struct Survey<'a> {
    pub(crate) id: u32,
    pub(crate) at: Time,
    pub(crate) unread: &'a [ServerName],
}

impl<'a> RunContext<'a> {
    pub(crate) fn new(record: &'a Record) -> Result<Self, Unreadable> {
        let Record {
            workload, notes, ..
        } = record;
        let (mut began, mut drained) = (Vec::new(), Vec::new());
        let (mut changes, mut rekeys, mut surveys) = (Vec::new(), Vec::new(), Vec::new());
        let mut leaders = Vec::new();
        for note in notes {
            match *note {
                Note::Began { at } => began.push(at),
                Note::Drained { at } => drained.push(at),
                Note::Changed { at, run, .. } => changes.push((run, at)),
                Note::Rekeyed { issued, succeeded } => rekeys.push(issued..succeeded),
                Note::Leaders { at, ref leads } => leaders.push((at, &leads[..])),
                Note::Survey {
                    survey,
                    at,
                    ref unread,
                } => surveys.push(Survey {
                    id: survey,
                    at,
                    unread,
                }),
                _ => {}
            }
        }
        let (Some(&zero), Some(&last_zero), Some(&drained)) =
            (began.iter().min(), began.iter().max(), drained.iter().max())
        else {
            return Err(Unreadable::Inconsistent(
                "does not say when the run began and ended".to_owned(),
            ));
        };

        // On separate machines each disk is read where it lies, and each reading notes the same survey.
        surveys.sort_by_key(|survey| (survey.id, survey.at));
        surveys.dedup_by_key(|survey| survey.id);

        leaders.sort_by_key(|(at, _)| *at);

        let timeline = workload.timeline();
        let planned = |run: usize| zero + timeline.runs[run].at..zero + timeline.last_change(run);
        let mut spans: Vec<_> = (0..timeline.runs.len()).map(planned).collect();
        for (run, at) in changes {
            let unknown = || {
                Unreadable::Inconsistent(format!(
                    "notes run {run}, which the workload does not have"
                ))
            };
            let span = spans.get_mut(run).ok_or_else(unknown)?;
            span.end = span.end.max(at);
        }

        Ok(Self {
            workload,
            notes,
            zero,
            end: drained.min(last_zero + workload.duration + workload.drain),
            founded: notes.contains(&Note::Founded),
            disturbed: disturbed(&spans, workload.cluster.converge + SETTLING),
            timeline,
            spans,
            rekeys,
            surveys,
            leaders,
            copies: Copies::read(record)?,
        })
    }

    pub(crate) fn is_disturbed(&self, at: Time) -> bool {
        let next = self.disturbed.partition_point(|span| span.end <= at);
        self.disturbed
            .get(next)
            .is_some_and(|span| span.start <= at)
    }

    /// Seconds from time 0; negative before it.
    pub(crate) fn seconds(&self, at: Time) -> f64 {
        at.0.wrapping_sub(self.zero.0).cast_signed() as f64 / 1e6
    }

    /// A time as a failure's evidence gives it.
    pub(crate) fn clock(&self, at: Time) -> String {
        format!("{:.3} s", self.seconds(at))
    }
}

/// The union of the spans, each lengthened by `tail`. They come in order of their starts.
fn disturbed(spans: &[Range<Time>], tail: Duration) -> Vec<Range<Time>> {
    let mut union: Vec<Range<Time>> = Vec::new();
    for span in spans {
        match union.last_mut() {
            Some(last) if span.start <= last.end => last.end = last.end.max(span.end + tail),
            _ => union.push(span.start..span.end + tail),
        }
    }
    union
}
