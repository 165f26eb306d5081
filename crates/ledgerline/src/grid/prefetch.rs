//! Asking the CPU for cells before they are needed.

/// Starts to bring the cell `at` a place, with its neighbours in memory, into the L2 cache. The place may be past the end.
///
/// It changes no result, and does nothing but on x86-64. A kernel can gain by it if it jumps between short rows.
#[inline(always)]
#[allow(unused_variables)]
pub fn prefetch<T>(cells: &[T], at: usize) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 CPU has the instruction, which takes any address and changes nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(cells.as_ptr().wrapping_add(at).cast()) };
    }
}
