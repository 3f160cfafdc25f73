//! Feeds the judge histories that were written by hand: a good one, and that one spoiled in each of the ways
//! that a broken group could spoil it.

mod figures;
mod history;
mod mail;
mod planted_bugs;
mod records;
