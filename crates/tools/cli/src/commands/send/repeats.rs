//! Tells whether `send`'s input repeats an earlier run's, and passes on only the lines that are yet to be taken.

use std::{collections::VecDeque, fmt};

use anyhow::ensure;

use super::{
    lines::Line,
    runs::{Counts, Progress, Run},
};
use crate::text::count;

/// What to make of input that has no known key, and begins as that of a failed run did.
#[derive(Clone, Copy, PartialEq)]
pub enum IfAlike {
    Refuse,
    Resume,
    TakeAsNew,
}

/// None of the input has been taken.
#[derive(Debug)]
pub struct Refused(String);

impl fmt::Display for Refused {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "took no line: {}", self.0)
    }
}

impl std::error::Error for Refused {}

pub struct Screen<I> {
    pub input: I,
    pub earlier: Vec<Run>,
    pub run: Run,
    pub if_alike: IfAlike,
    /// Nothing more will be written to its last line.
    pub is_complete: bool,
    pub progress: Progress,
}

impl<I: Iterator<Item = anyhow::Result<Line>>> Screen<I> {
    /// Gives `take` each line that no earlier run took, until it returns `false`. Lines are held back only while they
    /// are those of an earlier run.
    pub fn pass_on(mut self, mut take: impl FnMut(Line) -> bool) -> anyhow::Result<()> {
        let mut held = VecDeque::new();
        if let Some(first) = self.find_first(&mut held)? {
            self.run.key = self.run.key.take().or_else(|| first.key.clone());
            self.run.go_on_from(&first);
            self.check_against(&first, &mut held)?;
        }
        *self.progress.run() = Some(self.run.clone());
        if !held.into_iter().all(&mut take) {
            return Ok(());
        }
        while let Some(line) = self.next()? {
            *self.progress.run() = Some(self.run.clone());
            if !take(line) {
                break;
            }
        }
        Ok(())
    }

    fn next(&mut self) -> anyhow::Result<Option<Line>> {
        self.next_after(0)
    }

    /// An earlier run read the first `known` lines, and so took them to be whole.
    fn next_after(&mut self, known: u64) -> anyhow::Result<Option<Line>> {
        let Some(line) = self.input.next().transpose()? else {
            return Ok(None);
        };
        ensure!(
            line.has_end || self.is_complete || self.run.key.is_none() || line.number <= known,
            "it has no line ending, so it may be unfinished. Repeat this run once it has one, or give --complete if the input ends there"
        );
        self.run.on_read(&line.bytes);
        Ok(Some(line))
    }

    /// The earlier run that this one is to go on with.
    fn find_first(&mut self, held: &mut VecDeque<Line>) -> anyhow::Result<Option<Run>> {
        let mut alike = std::mem::take(&mut self.earlier);
        let same_key = (alike.iter()).find(|it| it.key.is_some() && it.key == self.run.key);
        if same_key.is_some() || self.if_alike == IfAlike::TakeAsNew {
            return Ok(same_key.cloned());
        }
        loop {
            alike.retain(|it| it.may_be(&self.run));
            let is_settled = match self.if_alike {
                IfAlike::Resume => alike.last().is_some_and(|it| it.is_matched_by(&self.run)),
                _ => alike.iter().any(|it| it.is_matched_by(&self.run)),
            };
            if alike.is_empty() || is_settled {
                break;
            }
            match self.next() {
                Ok(Some(line)) => held.push_back(line),
                Ok(None) if held.is_empty() => return Ok(None),
                Err(error) if held.is_empty() => return Err(error),
                _ => break,
            }
        }
        match alike.pop() {
            Some(failed) if self.if_alike == IfAlike::Refuse => Err(Refused(format!(
                "this input begins as that of a run that failed, which took {} and will have them delivered. If this \
                 repeats that run, give --resume. If these are new reports, give --new. In a script, give each input a --key from its first run",
                count(failed.lines_taken(), "line")
            ))
            .into()),
            first => Ok(first),
        }
    }

    /// Reads as far as `first` is known to have, and holds only what that did not take.
    fn check_against(&mut self, first: &Run, held: &mut VecDeque<Line>) -> Result<(), Refused> {
        let differs = |how: &str| {
            let (whose, way_on) = match &first.key {
                Some(key) => (format!("the run with --key {key}"), "another --key"),
                None => ("the run that failed".into(), "--new"),
            };
            let taken = count(first.lines_taken(), "line");
            Refused(format!(
                "{how} that of {whose}, which took {taken}. Repeat that run as it was, or give {way_on} with only the lines that it did not take"
            ))
        };
        if first.urgent_prefix != self.run.urgent_prefix {
            return Err(differs("--urgent is not"));
        }
        let is_new = |line: &Line, seen: &mut Counts| {
            let kind = usize::from(line.is_urgent(first.urgent_prefix.as_deref()));
            seen[kind] += 1;
            !first.has(kind, seen[kind] - 1)
        };
        let seen = &mut Counts::default();
        held.retain(|it| is_new(it, seen));
        while self.run.read.0 < first.read.0 || (0..2).any(|it| seen[it] < first.taken[it]) {
            if self.run.read.0 == first.read.0 && self.run.read != first.read {
                break;
            }
            let line = self.next_after(first.read.0.max(first.lines_taken()));
            let line = line.map_err(|why| {
                differs(&format!(
                    "line {} cannot be taken ({why}), so this input is not",
                    self.run.read.0 + 1
                ))
            })?;
            let line = line.ok_or_else(|| differs("this input is shorter than"))?;
            if is_new(&line, seen) {
                held.push_back(line);
            }
        }
        if first.lines_taken() > first.read.0 {
            eprintln!(
                "warning: the run that this repeats was of an earlier release, which noted only its first {}; the rest are passed over unchecked",
                count(first.read.0, "line")
            );
        }
        match self.run.read.0 == first.read.0 && self.run.read != first.read {
            true => Err(differs("this input is not")),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{ops::Range, path::Path};

    use super::{
        super::{
            lines::lines_of,
            losses::{Gauge, Gauges},
            runs::Runs,
        },
        IfAlike::*,
        *,
    };

    /// An outbox that only counts.
    struct Van<'a>(&'a Path, Gauges);

    impl<'a> Van<'a> {
        fn new(folder: &'a Path, taken: Counts) -> Self {
            let gauge = |it| Gauge {
                held: it..it,
                ..Gauge::default()
            };
            Self(folder, taken.map(gauge))
        }

        /// It delivers as far as these ordinary reports, and gives them up. Unless it is killed first, it notes which.
        fn lose(&mut self, serials: Range<u64>, is_killed: bool) {
            let mut runs = Runs::open(self.0, &self.1).unwrap();
            self.1[0].lost += serials.end - serials.start;
            (self.1[0].held.start, self.1[0].last_lost) = (serials.end, serials);
            if !is_killed {
                runs.losses.look_at(&self.1);
            }
            self.1[0].last_lost = 0..0;
        }

        fn tell(&self) -> u64 {
            Runs::open(self.0, &self.1).unwrap().losses.tell()
        }

        /// Gives the lines that it takes. It is killed once it has taken `most`, if it is offered more.
        fn send(
            &mut self,
            key: Option<&str>,
            if_alike: IfAlike,
            input: &str,
            most: usize,
        ) -> String {
            let mut runs = Runs::open(self.0, &self.1).unwrap();
            let input = input.replace(' ', "\n");
            let screen = Screen {
                input: lines_of(input.as_bytes()),
                earlier: runs.earlier.clone(),
                run: Run::new(key.map(Into::into), Some("!".into())),
                if_alike,
                is_complete: !input.ends_with('…'),
                progress: runs.progress.clone(),
            };
            let (mut taken, mut is_killed) = (Vec::new(), false);
            let passed = screen.pass_on(|line| {
                runs.note(line.number).unwrap();
                is_killed = taken.len() == most;
                if !is_killed {
                    self.1[usize::from(line.is_urgent(Some("!")))].held.end += 1;
                    taken.push(String::from_utf8(line.bytes).unwrap());
                }
                !is_killed
            });
            if !is_killed {
                runs.close(&self.1, passed.is_ok()).unwrap();
            }
            match passed {
                Err(error) if error.is::<Refused>() => "refused".into(),
                _ => taken.join(" "),
            }
        }
    }

    /// Bug 848.
    #[test]
    fn an_input_is_taken_once_however_often_its_runs_are_killed() {
        let lines = Vec::from_iter((0..100).map(|it| ["a", "a", "!b"][it % 3])).join(" ");
        for (key, most) in [(Some("k"), 1), (Some("k"), 37), (None, 1), (None, 37)] {
            let folder = tempfile::tempdir().unwrap();
            let mut van = Van::new(folder.path(), [5, 0]);
            let runs = (0..100usize.div_ceil(most)).map(|_| van.send(key, Resume, &lines, most));
            assert_eq!(Vec::from_iter(runs).join(" "), lines);
            let again = key.map_or(&lines[..], |_| "");
            assert_eq!(van.send(key, Refuse, &lines, 100), again);
        }
    }

    /// Bug 848.
    #[test]
    fn only_input_that_may_repeat_a_failed_run_is_refused_and_only_until_it_is_said_what_it_is() {
        let folder = tempfile::tempdir().unwrap();
        let mut van = Van::new(folder.path(), [0, 0]);
        assert_eq!(van.send(None, Refuse, "a b c", 2), "a b");
        for (key, if_alike, input, taken) in [
            (None, Refuse, "a b c", "refused"),
            (None, Refuse, "", ""),
            (None, Refuse, "a x c", "a x c"),
            (None, Refuse, "a", "refused"),
            (None, Refuse, "a b", "refused"),
            (Some("k"), Refuse, "a b c", "refused"),
            (Some("k"), TakeAsNew, "a b c", "a b c"),
            (Some("k"), Refuse, "a b x", "refused"),
            (Some("k"), Refuse, "a b", "refused"),
            (Some("k"), Refuse, "a b c d", "d"),
        ] {
            assert_eq!(van.send(key, if_alike, input, 9), taken, "{input}");
        }
        assert_eq!(van.send(None, Refuse, "a b c", 2), "a b");
        for (if_alike, taken) in [(Refuse, "refused"), (TakeAsNew, "a b c"), (Refuse, "a b c")] {
            assert_eq!(van.send(None, if_alike, "a b c", 9), taken);
        }
    }

    /// Bug 3122.
    #[test]
    fn a_key_that_is_first_given_to_a_repeat_does_not_make_its_lines_new() {
        let folder = tempfile::tempdir().unwrap();
        let mut van = Van::new(folder.path(), [0, 0]);
        assert_eq!(van.send(None, Refuse, "a b c d", 2), "a b");
        assert_eq!(van.send(Some("k"), Refuse, "a b c d", 9), "refused");
        assert_eq!(van.send(Some("k"), Resume, "a b c d", 1), "c");
        assert_eq!(van.send(Some("other"), Refuse, "a b c d", 9), "a b c d");
        assert_eq!(van.send(Some("k"), Refuse, "a b c d", 9), "d");
        assert_eq!(van.send(None, Refuse, "a b", 9), "a b");
    }

    /// Bug 4028.
    #[test]
    fn a_keyed_run_leaves_an_unfinished_line_for_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let mut van = Van::new(folder.path(), [0, 0]);
        for (input, taken) in [("a b…", "a"), ("a b…", ""), ("a b…c d…", "b…c")] {
            assert_eq!(van.send(Some("k"), Refuse, input, 9), taken);
        }
        assert_eq!(van.send(None, TakeAsNew, "x y…", 9), "x y…");
    }

    /// Bug 4267. Release 0.4.0 noted only a run's first lines.
    #[test]
    fn a_last_line_that_an_earlier_release_took_needs_no_ending() {
        let folder = tempfile::tempdir().unwrap();
        let mut run = Run::new(Some("k".into()), Some("!".into()));
        run.on_read(b"a");
        let note = serde_json::to_vec(&(run, [0, 0])).unwrap();
        std::fs::write(folder.path().join("run.json"), note).unwrap();
        let mut van = Van::new(folder.path(), [3, 0]);
        assert_eq!(van.send(Some("k"), Refuse, "a b c…", 9), "");
    }

    /// Bug 4029.
    #[test]
    fn a_killed_runs_input_is_checked_to_the_last_line_that_it_took() {
        let folder = tempfile::tempdir().unwrap();
        let mut van = Van::new(folder.path(), [0, 0]);
        let lines = Vec::from_iter((0..100).map(|it| it.to_string())).join(" ");
        van.send(Some("k"), Refuse, &lines, 98);
        let other = lines.replace("97", "late");
        assert_eq!(van.send(Some("k"), Refuse, &other, 100), "refused");
        assert_eq!(van.send(Some("k"), Refuse, &lines, 100), "98 99");
    }

    /// Bugs 4027 and 4031.
    #[test]
    fn a_loss_is_told_of_once_and_a_repeat_takes_just_the_lines_that_were_lost() {
        let folder = tempfile::tempdir().unwrap();
        let (mut van, lines) = (Van::new(folder.path(), [5, 0]), "a b !c d e f g h");
        assert_eq!(van.send(Some("k"), Refuse, lines, 9), lines);
        // The newest two leave no trace, and another input takes their serials.
        van.1[0].held.end -= 2;
        assert_eq!(van.send(Some("other"), Refuse, "x y", 9), "x y");
        van.lose(6..8, false);
        assert_eq!([van.tell(), van.tell()], [4, 0]);

        assert_eq!(van.send(Some("k"), Refuse, lines, 3), "b d g");
        van.lose(11..13, false);
        assert_eq!(
            van.send(Some("k"), Refuse, &format!("{lines} i"), 9),
            "b h i"
        );
        assert_eq!(van.send(Some("k"), Refuse, &format!("{lines} i"), 9), "");
        assert_eq!(van.send(Some("other"), Refuse, "x y", 9), "y");
    }

    /// Bug 4031.
    #[test]
    fn a_loss_whose_lines_are_unknown_stays_with_the_inputs_that_were_waiting() {
        let folder = tempfile::tempdir().unwrap();
        let mut van = Van::new(folder.path(), [0, 0]);
        van.send(Some("k"), Refuse, "a b c", 9);
        van.send(Some("later"), Refuse, "d", 9);
        van.lose(1..2, true);
        assert_eq!(van.tell(), 1);
        assert_eq!(van.send(Some("k"), Refuse, "a b c", 9), "");
        let runs = Runs::open(van.0, &van.1).unwrap().earlier;
        let doubts = runs
            .iter()
            .map(|it| (it.key.as_deref().unwrap(), it.may_lack));
        assert!(doubts.eq([("later", 0), ("k", 1)]));
    }
}
