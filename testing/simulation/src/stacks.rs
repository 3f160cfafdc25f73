//! The stacks of simulated threads.

use corosensei::stack::{self, DefaultStack, StackPointer};

/// Only the pages that are touched take memory.
const STACK_BYTES: usize = 1 << 20;
/// A stack with a guard page takes two of the 65,530 mappings that Linux allows a process. Only a world of about a
/// thousand servers has more threads than this.
const MAX_GUARDED: usize = 20_000;

pub(crate) enum Stack {
    Guarded(DefaultStack),
    /// Its spare capacity.
    OnHeap(Vec<u128>),
}

impl Stack {
    /// For a world that has so many `threads` already.
    pub fn new(threads: usize) -> Self {
        match threads < MAX_GUARDED {
            true => Self::Guarded(DefaultStack::new(STACK_BYTES).expect("there is memory")),
            false => Self::OnHeap(Vec::with_capacity(STACK_BYTES / size_of::<u128>())),
        }
    }
}

// SAFETY: both kinds are aligned, and last as long as this does. One on the heap lacks the guard page that the trait asks
// for, but the same code runs on thousands that have one, where an overflow would show.
#[allow(unsafe_code)]
unsafe impl stack::Stack for Stack {
    fn base(&self) -> StackPointer {
        match self {
            Self::Guarded(stack) => stack.base(),
            Self::OnHeap(_) => self.limit().saturating_add(STACK_BYTES),
        }
    }

    fn limit(&self) -> StackPointer {
        match self {
            Self::Guarded(stack) => stack.limit(),
            Self::OnHeap(memory) => {
                StackPointer::new(memory.as_ptr() as usize).expect("it is allocated")
            }
        }
    }
}
