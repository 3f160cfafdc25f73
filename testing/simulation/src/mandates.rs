//! The operator's use of the root key around a change of the archive or of retention, as the commands make it.

use directory::{Mandate, ServerId};
use server::Request;

use crate::{World, operator::Purpose};

impl World {
    /// Before each try at `request`. It goes by the group's present mandate, since faults may have lost the last.
    pub(crate) fn widen_mandate_for(&mut self, request: &Request) {
        let Some(mut wider) = self.directory().mandate().cloned() else {
            return;
        };
        match request {
            Request::Retain { age_s } => wider.allow_age(*age_s),
            Request::SetArchive { wanted, .. } => wider.allow_archive(wanted.as_ref()),
            _ => {}
        }
        if let Some(request) = self.request_for(wider) {
            self.ask(request, Purpose::Command(0));
        }
    }

    /// Once `server` has said that a setting is made.
    pub(crate) fn narrow_mandate(&mut self, server: ServerId) {
        let process = self.machines[&server].process.as_ref();
        let seen = process.expect("it has just answered").server.directory();
        if let Some(request) =
            self.request_for(Mandate::for_just(seen.archive.as_ref(), seen.retention))
        {
            self.operator.narrowing = Some(request);
        }
    }

    /// Has the root allow any admin to set this age, or a longer one.
    pub fn allow_retention(&mut self, age_s: u64) {
        let mut wider = self.directory().mandate().cloned().unwrap_or_default();
        wider.allow_age(Some(age_s));
        self.request_for(wider)
            .into_iter()
            .for_each(|it| self.command(it));
        self.run_until_commands_are_done();
    }

    /// `None` if the group's mandate already says that.
    fn request_for(&self, wanted: Mandate) -> Option<Request> {
        let (present, series) = (self.directory().mandate(), self.directory().latest_series());
        let is_news = present
            .is_none_or(|it| (&it.stores, it.min_age_s) != (&wanted.stores, wanted.min_age_s));
        let next = wanted.following(present.unwrap_or(&Mandate::default()), series);
        is_news.then(|| Request::SetMandate(self.sign(next)))
    }
}
