//! Whom a command believes. One server may be stolen, cut off or behind, so a claim counts only if most of those asked make it.

/// Whether more than half of `answers` bear out `claim`. With no answer, nothing is borne out.
pub fn most<T>(answers: impl IntoIterator<Item = T>, mut claim: impl FnMut(T) -> bool) -> bool {
    let vote = |it| if claim(it) { 1 } else { -1 };
    answers.into_iter().map(vote).sum::<i64>() > 0
}
